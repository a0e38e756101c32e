// Asking gateways, none of which is trusted.
//
// An answer counts only once the caller has verified it. A gateway that is dead, slow, refusing or lying
// is all one case: ask the next. Every request is safe to repeat, so several may be in flight at once.
// Transfers, which gateways queue, follow retry.ts instead.

import { committeeIn, UnknownCommittee } from "./committee.ts";
import { demand, LanternError } from "./errors.ts";
import { Pulses, type Ask } from "./health.ts";
import type { Network } from "./network.ts";
import { BINARY, decodeReceipt } from "./receipt-bytes.ts";
import type { Receipt } from "./receipt.ts";
import { ROSTER_PAGE, type ProvedRoster } from "./roster.ts";
import { Silence } from "./silence.ts";
import { backoff, lastCall, sleep, within, type Stops } from "./time.ts";
import type { Equivocation, SignedTransfer } from "./transfer.ts";

/** No server may choose where else a request goes. With "error", Node 20 ignores the signal after a garbage collection. */
export const NO_REDIRECT = { redirect: "manual" } as const;

/** How long a gateway has to itself, before the next is asked as well. It is less if the last would be too late. */
export const HEAD_START_MS = 1500;
/** A liar could name any delay, so its word counts for this long at most. */
export const MAX_PAUSE_MS = 2000;
/** After this long with no answer, a connection counts as dead, and the gateway is asked again. */
const ATTEMPT_MS = 20_000;
/** The longest answer or event, in characters. With 100 validators, an honest gateway's longest event has 36 million. */
export const MAX_ANSWER = 40 << 20;
/** The same in bytes, for a binary receipt. As JSON it would be up to seven times as long. */
const MAX_BINARY_ANSWER = 5 << 20;

/** A gateway's reason for giving no answer. It is unsigned, so it is only a hint. */
export class Problem extends Error {
  readonly code: string;
  readonly retry: boolean;
  readonly retryAfterMs: number;
  readonly proof?: Equivocation;
  /** A transfer, and an opening that may leave no room for it. */
  readonly blocked?: { transfer: SignedTransfer; opening: SignedTransfer };

  constructor(body: {
    code: string;
    detail: string;
    retry: boolean;
    retry_after_ms?: number;
    proof?: Equivocation;
    blocked?: Problem["blocked"];
  }) {
    super(body.detail);
    this.code = body.code;
    this.retry = body.retry !== false;
    this.retryAfterMs = Number(body.retry_after_ms) || 0;
    this.proof = body.proof;
    this.blocked = body.blocked;
  }
}

/** A gateway serves only those who know that keys have changed. */
export class KeysChanged extends Error {}

/** The problems that gateways gave before a call failed. */
export function problemsIn(error: unknown): Problem[] {
  const cause = error instanceof LanternError && error.cause;
  return cause instanceof AggregateError ? cause.errors.filter((it) => it instanceof Problem) : [];
}

function send(
  url: string,
  headers: Record<string, string>,
  signal: AbortSignal,
  body?: unknown,
): Promise<Response> {
  const post = {
    method: "POST",
    headers: { ...headers, "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  return fetch(url, {
    ...NO_REDIRECT,
    signal,
    headers,
    // No browser caches a post, and with this it would repeat the preflight of each.
    ...(body === undefined ? { cache: "no-store" } : post),
  });
}

/** What makes an answer of its binary form. */
type Decode<T> = (bytes: Uint8Array) => T;

async function answerOf<T>(response: Response, decode?: Decode<T>): Promise<T> {
  const mediaType = response.headers.get("content-type")?.split(";")[0]?.trim().toLowerCase();
  if (decode && response.status === 200 && mediaType === BINARY) return decode(await bytesOf(response));

  if (response.status === 426) throw new KeysChanged("validators' keys have changed");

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

interface Options {
  tokens?: Record<string, string>;
  detourMs?: number;
  areIndexers?: boolean;
}

export class Gateways {
  readonly pulses: Pulses;
  /** The one that answered last comes first. */
  #urls: string[];

  readonly #tokens: [gateway: string, token: string][];
  readonly #silences: [gateway: string, Silence][];

  readonly #network: Network;
  /** Indexers are not told which committee the client knows. */
  readonly #areIndexers: boolean;

  constructor(network: Network, urls: string[], options: Options = {}) {
    const { tokens = {}, detourMs, areIndexers = false } = options;
    [this.#network, this.#areIndexers] = [network, areIndexers];
    if (urls.length === 0) throw new RangeError("A client needs at least one gateway.");
    this.#urls = [...new Set(urls.map(normalUrl))];
    this.pulses = new Pulses(this.#urls, this.#pulse, detourMs);
    this.#silences = this.#urls.map((url) => [url, new Silence((signal) => this.#hasNoBacklog(url, signal))]);

    this.#tokens = Object.entries(tokens).map(([url, token]) => [normalUrl(url), token]);
    for (const [url] of this.#tokens) {
      if (!this.#urls.includes(url))
        throw new RangeError(`There is a token for ${url}, which is not in use.`);
      const { protocol, hostname } = new URL(url);
      if (protocol !== "https:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname))
        throw new RangeError(`Anyone on the way could read the token for ${url}. Use https://.`);
    }
  }

  /** The headers for a request to `url`. A token goes only to the gateway that it is for. */
  headers(url: string): Record<string, string> {
    const found = this.#tokens.find(([gateway]) => url.startsWith(`${gateway}/v1/`));
    return found ? { authorization: `Bearer ${found[1]}` } : {};
  }

  /** Gets `url`, or posts `body` to it. The caller must verify what comes back. */
  request<T>(url: string, signal: AbortSignal, body?: unknown): Promise<T> {
    return this.#request(url, this.headers(url), signal, body);
  }

  /** The same, for a route that has a binary form. A gateway that answers in JSON all the same is understood. */
  requestBinary<T>(url: string, decode: Decode<T>, signal: AbortSignal, body?: unknown): Promise<T> {
    return this.#request(url, { ...this.headers(url), accept: BINARY }, signal, body, decode);
  }

  requestReceipt(url: string, signal: AbortSignal, body?: unknown): Promise<Receipt> {
    return this.requestBinary(url, decodeReceipt, signal, body);
  }

  /** `url`, which now says that keys are known to have changed, if they have. */
  knowing(url: string): string {
    const { committee } = this.#network;
    if (committee === 0 || this.#areIndexers) return url;
    return `${url}${url.includes("?") ? "&" : "?"}committee=${committee}`;
  }

  /** Takes in the rosters that the server of `url` has. They bear a quorum's signatures. */
  async followRosters(url: string, signal: AbortSignal): Promise<void> {
    const network = this.#network;
    const [server] = this.#serverOf(url);
    try {
      for (let after = -ROSTER_PAGE; network.roster >= after + ROSTER_PAGE;) {
        after = network.roster;
        const page = `${server}/v1/rosters?after=${after}`;
        const { rosters } = await this.#exchange<{ rosters: ProvedRoster[] }>(
          page,
          this.headers(page),
          signal,
        );
        network.follow(rosters.slice(0, ROSTER_PAGE));
      }
    } finally {
      await network.saved();
    }
  }

  /** The same, if its `answer` names a committee that is newer than any known. */
  async learnOf(answer: unknown, url: string, signal: AbortSignal): Promise<void> {
    if (committeeIn(answer) > this.#network.roster) await this.followRosters(url, signal);
  }

  get urls(): readonly string[] {
    return this.#urls;
  }

  /**
   * The first success of `attempt`, beginning at the gateway `lead`. Tries until `timeoutMs` or `outer` ends it, or
   * every gateway says that it is no use. Every gateway is asked within `lastCallMs`.
   */
  first<T>(
    timeoutMs: number,
    attempt: Attempt<T>,
    outer?: Stops,
    lead = this.#urls[0]!,
    lastCallMs = lastCall(timeoutMs),
  ): Promise<T> {
    const headStartMs = Math.min(HEAD_START_MS, lastCallMs / this.#urls.length);
    const failures = new Map<string, unknown>();
    const { pulses } = this;
    const urls = this.#ledBy(lead).sort((a, b) => Number(pulses.ails(a)) - Number(pulses.ails(b)));
    /** What ends the turn of each gateway that has been asked. */
    const turns = new Map<string, () => void>();
    const passOverAiling = () => {
      if (urls.findIndex((url) => !pulses.ails(url)) >= turns.size) for (const end of turns.values()) end();
    };

    /** Each gateway is asked again at its own pace, so that a silent one cannot hold up another's second try. */
    const keepAsking = async (url: string, signal: AbortSignal, endTurn: () => void) => {
      turns.set(url, endTurn);
      passOverAiling();
      void sleep(headStartMs, signal).then(endTurn);
      for (let round = 0; !signal.aborted; round++) {
        try {
          return { url, value: await within(ATTEMPT_MS, signal, (inner) => attempt(url, inner)) };
        } catch (failure) {
          if (!signal.aborted) failures.set(url, failure);
          endTurn();
          if (failure instanceof Problem && !failure.retry) break;
          const asked = failure instanceof Problem ? Math.min(failure.retryAfterMs, MAX_PAUSE_MS) : 0;
          await sleep(Math.max(asked, backoff(round)), signal);
        }
      }
      throw failures.get(url);
    };

    return within(timeoutMs, outer, async (signal) => {
      void pulses.watch(() => [...turns.keys()], passOverAiling, signal);
      // The next gateway's turn comes when this one fails, ails, or has had its head start.
      let turn = Promise.resolve();
      const tries = urls.map((url) => {
        const mine = turn;
        let endTurn: () => void;
        turn = new Promise((resolve) => (endTurn = resolve));
        return mine.then(() => keepAsking(url, signal, endTurn));
      });
      const won = await Promise.any(tries).catch(() => {
        const cause = new AggregateError(failures.values());
        const message = cause.errors.find((it) => it instanceof UnknownCommittee)?.message;
        throw new LanternError("unreachable", { cause, message });
      });
      this.#urls = this.#ledBy(won.url);
      return won.value;
    });
  }

  async #request<T>(
    url: string,
    headers: Record<string, string>,
    signal: AbortSignal,
    body?: unknown,
    decode?: Decode<T>,
  ): Promise<T> {
    await this.#network.loaded();
    const ask = () => this.#exchange<T>(this.knowing(url), headers, signal, body, decode);
    const answer = await ask().catch((error) => {
      if (!(error instanceof KeysChanged)) throw error;
      return this.followRosters(url, signal).then(ask);
    });
    await this.learnOf(answer, url, signal);
    return answer;
  }

  #serverOf(url: string): [gateway: string, Silence] {
    return this.#silences.find(([gateway]) => url.startsWith(`${gateway}/v1/`))!;
  }

  #exchange<T>(
    url: string,
    headers: Record<string, string>,
    signal: AbortSignal,
    body?: unknown,
    decode?: Decode<T>,
  ): Promise<T> {
    const [, silence] = this.#serverOf(url);
    return silence.outlast(
      (it) => send(url, headers, it, body),
      (it) => answerOf(it, decode),
      signal,
    );
  }

  /** It rejects only if there is no answer. */
  async #hasNoBacklog(gateway: string, signal: AbortSignal): Promise<boolean> {
    const url = `${gateway}/v1/pulse`;
    const pulse = answerOf<{ backlog?: boolean }>(await send(url, this.headers(url), signal));
    return pulse.then(({ backlog }) => backlog === false).catch(() => false);
  }

  readonly #pulse: Ask = async (url, signal) => {
    try {
      const { backlog } = await this.request<{ backlog?: boolean }>(`${url}/v1/pulse`, signal);
      return { condition: backlog ? "busy" : "ready", isPulse: typeof backlog === "boolean" };
    } catch (problem) {
      if (!(problem instanceof Problem)) throw problem;
      if (problem.code === "unavailable") return { condition: "ailing", isPulse: false };
      // A gateway that has no such route is at least alive.
      return { condition: problem.code === "overloaded" ? "busy" : "ready", isPulse: false };
    }
  };

  #ledBy(lead: string): string[] {
    return [lead, ...this.#urls.filter((url) => url !== lead)];
  }
}
