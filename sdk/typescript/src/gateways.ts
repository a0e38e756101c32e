// Asking gateways, none of which is trusted.
//
// An answer counts only once the caller has verified it. A gateway that is dead, slow, refusing or lying
// is all one case: ask the next. Every request is safe to repeat, so several may be in flight at once.
// Transfers, which gateways queue, follow retry.ts instead.

import { demand, LanternError } from "./errors.ts";
import { BINARY, decodeReceipt } from "./receipt-bytes.ts";
import type { Receipt } from "./receipt.ts";
import { backoff, sleep, within } from "./time.ts";
import type { Equivocation } from "./transfer.ts";

/** How long a gateway has to itself, before the next is asked as well. */
const HEAD_START_MS = 1500;
/** A liar could name any delay, so its word counts for this long at most. */
export const MAX_PAUSE_MS = 2000;
const ATTEMPT_MS = 15_000;
/** The longest answer or event, in characters. */
export const MAX_ANSWER = 32 << 20;
/** The same in bytes, for a binary receipt. As JSON it would be up to seven times as long. */
const MAX_BINARY_ANSWER = 5 << 20;

/** A gateway's reason for giving no answer. It is unsigned, so it is only a hint. */
export class Problem extends Error {
  readonly code: string;
  readonly retry: boolean;
  readonly retryAfterMs: number;
  readonly proof?: Equivocation;

  constructor(body: {
    code: string;
    detail: string;
    retry: boolean;
    retry_after_ms?: number;
    proof?: Equivocation;
  }) {
    super(body.detail);
    this.code = body.code;
    this.retry = body.retry !== false;
    this.retryAfterMs = Number(body.retry_after_ms) || 0;
    this.proof = body.proof;
  }
}

/** The problems that gateways gave before a call failed. */
export function problemsIn(error: unknown): Problem[] {
  const cause = error instanceof LanternError && error.cause;
  return cause instanceof AggregateError ? cause.errors.filter((it) => it instanceof Problem) : [];
}

async function request<T>(
  url: string,
  headers: Record<string, string>,
  signal: AbortSignal,
  body?: unknown,
): Promise<T> {
  const post = {
    method: "POST",
    headers: { ...headers, "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  const response = await fetch(url, {
    signal,
    headers,
    cache: "no-store",
    ...(body === undefined ? {} : post),
  });
  if (response.status === 200 && response.headers.get("content-type") === BINARY)
    return decodeReceipt(await bytesOf(response)) as T;

  let text = "";
  for await (const chunk of chunks(response)) {
    text += chunk;
    demand(text.length <= MAX_ANSWER, "the answer is too long");
  }
  if (response.status >= 500)
    throw new Problem({ code: "unavailable", detail: text.slice(0, 300), retry: true });
  if (response.status !== 200) throw new Problem(JSON.parse(text));
  return JSON.parse(text);
}

async function bytesOf(response: Response): Promise<Uint8Array> {
  const reader = response.body!.getReader();
  const pieces = [];
  let length = 0;
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    length += read.value.length;
    demand(length <= MAX_BINARY_ANSWER, "the answer is too long");
    pieces.push(read.value);
  }
  return new Uint8Array(await new Blob(pieces).arrayBuffer());
}

export async function* chunks(response: Response): AsyncGenerator<string> {
  const reader = response.body!.getReader();
  const decoder = new TextDecoder();
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    yield decoder.decode(read.value, { stream: true });
  }
}

export type Attempt<T> = (gateway: string, signal: AbortSignal) => Promise<T>;

/** The one spelling of a gateway's URL. */
export function normalUrl(url: string): string {
  return new URL(url).href.replace(/\/+$/, "");
}

export class Gateways {
  /** The one that answered last comes first. */
  #urls: string[];

  readonly #tokens: [gateway: string, token: string][];

  constructor(urls: string[], tokens: Record<string, string> = {}) {
    if (urls.length === 0) throw new RangeError("A client needs at least one gateway.");
    this.#urls = [...new Set(urls.map(normalUrl))];

    this.#tokens = Object.entries(tokens).map(([url, token]) => [normalUrl(url), token]);
    for (const [url] of this.#tokens) {
      if (!this.#urls.includes(url))
        throw new RangeError(`There is a token for ${url}, which is not in use.`);
    }
  }

  /** The headers for a request to `url`. A token goes only to the gateway that it is for. */
  headers(url: string): Record<string, string> {
    const found = this.#tokens.find(([gateway]) => url.startsWith(`${gateway}/v1/`));
    return found ? { authorization: `Bearer ${found[1]}` } : {};
  }

  /** Gets `url`, or posts `body` to it. The caller must verify what comes back. */
  request<T>(url: string, signal: AbortSignal, body?: unknown): Promise<T> {
    return request(url, this.headers(url), signal, body);
  }

  /** The same, for a route that gives a receipt. A gateway that answers in JSON all the same is understood. */
  requestReceipt(url: string, signal: AbortSignal, body?: unknown): Promise<Receipt> {
    return request(url, { ...this.headers(url), accept: BINARY }, signal, body);
  }

  get urls(): readonly string[] {
    return this.#urls;
  }

  /** The first success of `attempt`. Tries until `signal` aborts, or every gateway says that it is no use. */
  async first<T>(signal: AbortSignal, attempt: Attempt<T>): Promise<T> {
    const failures = new Map<string, unknown>();
    for (let round = 0; !signal.aborted; round++) {
      const won = await within(ATTEMPT_MS + HEAD_START_MS * this.#urls.length, signal, (inner) =>
        this.#round(inner, attempt, failures),
      );
      if (won) {
        this.#urls = [won.url, ...this.#urls.filter((url) => url !== won.url)];
        return won.value;
      }
      const problems = [...failures.values()].filter((failure) => failure instanceof Problem);
      if (problems.filter(({ retry }) => !retry).length === this.#urls.length) break;
      const asked = Math.min(MAX_PAUSE_MS, Math.max(0, ...problems.map(({ retryAfterMs }) => retryAfterMs)));
      await sleep(Math.max(asked, backoff(round)), signal);
    }
    throw new LanternError("unreachable", { cause: new AggregateError(failures.values()) });
  }

  async #round<T>(signal: AbortSignal, attempt: Attempt<T>, failures: Map<string, unknown>) {
    let turn: Promise<unknown> = Promise.resolve();
    const attempts = this.#urls.map((url) => {
      const mine = turn;
      const result = mine.then(async () => {
        try {
          signal.throwIfAborted();
          return { url, value: await attempt(url, signal) };
        } catch (failure) {
          if (!signal.aborted) failures.set(url, failure);
          throw failure;
        }
      });
      // The next gateway's turn comes when this one fails, or has had its head start.
      turn = mine.then(() => {
        const headStart = sleep(HEAD_START_MS, signal);
        return Promise.race([
          headStart,
          result.then(
            () => headStart,
            () => {},
          ),
        ]);
      });
      return result;
    });
    return Promise.any(attempts).catch(() => undefined);
  }
}
