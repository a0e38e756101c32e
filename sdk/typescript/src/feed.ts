// Following the payments to an account, as server-sent events.
//
// Every receipt is verified, so a gateway cannot invent a payment. It can withhold one: compare what you
// have counted with `credited` in a quorum read to find out.

import type { Address } from "./address.ts";
import { demand } from "./errors.ts";
import { chunks, MAX_ANSWER, type Gateways } from "./gateways.ts";
import type { Network } from "./network.ts";
import { verifyBundle, type Bundle, type Receipt } from "./receipt.ts";
import { backoff, sleep } from "./time.ts";

/** A gateway that says nothing for this long, not even a comment, is taken for dead. */
const SILENCE_MS = 35_000;

export interface PaymentEvent {
  /** Verified payments to the account. One may come more than once, so keep the ids already seen. */
  receipts: Receipt[];
  /** The same payments, in the form to store. The receipts of one run, each on its own, take the square of its length. */
  bundles: Bundle[];
  /** Where to resume, at any gateway, once the receipts are stored. */
  cursor: string;
  /** Whether earlier payments may have been missed, because they are no longer kept. */
  gap: boolean;
}

export interface FeedOptions {
  /** An earlier event's cursor, or "oldest" for all that is kept. Without one, the feed starts now. */
  cursor?: string;
  /** Ends the feed. */
  signal?: AbortSignal;
  /** Told of each lost connection. The feed goes on at the next gateway by itself. */
  onFailure?: (error: unknown) => void;
}

export async function* follow(
  network: Network,
  gateways: Gateways,
  account: Address,
  { cursor, signal, onFailure }: FeedOptions,
): AsyncGenerator<PaymentEvent> {
  const { urls } = gateways;
  for (let turn = 0, failures = 0; !signal?.aborted; turn++) {
    const query = cursor === undefined ? "" : `?cursor=${encodeURIComponent(cursor)}`;
    const url = `${urls[turn % urls.length]}/v1/accounts/${account}/payments${query}`;
    try {
      for await (const data of serverEvents(url, gateways.headers(url), signal)) {
        const event = verifyEvent(network, account, JSON.parse(data));
        [cursor, failures] = [event.cursor, 0];
        yield event;
      }
    } catch (error) {
      if (!signal?.aborted) onFailure?.(error);
    }
    await sleep(backoff(failures++), signal);
  }
}

function verifyEvent(
  network: Network,
  account: Address,
  event: { bundles: Bundle[]; cursor: string; gap: boolean },
) {
  const receipts = event.bundles.flatMap((bundle) => verifyBundle(network, bundle));
  demand(
    receipts.every(({ inclusion }) => inclusion.transfer.recipient === account),
    "a payment is to another account",
  );
  demand(typeof event.cursor === "string", "an event has no cursor");
  return { receipts, bundles: event.bundles, cursor: event.cursor, gap: event.gap === true };
}

/** The data of each event at `url`. Node 20 has no EventSource, and a browser's cannot change gateway. */
async function* serverEvents(
  url: string,
  headers: Record<string, string>,
  signal?: AbortSignal,
): AsyncGenerator<string> {
  const connection = new AbortController();
  const close = () => connection.abort();
  signal?.addEventListener("abort", close);
  let silence = setTimeout(close, SILENCE_MS);
  try {
    const response = await fetch(url, {
      signal: connection.signal,
      headers: { ...headers, accept: "text/event-stream" },
    });
    if (response.status !== 200) throw new Error(`${url} answered with status ${response.status}`);
    let [rest, data] = ["", ""];
    for await (const chunk of chunks(response)) {
      clearTimeout(silence);
      const lines = chunk.split("\n");
      lines[0] = rest + lines[0];
      rest = lines.pop()!;
      for (const line of lines) {
        if (line.startsWith("data:")) data += line.slice("data:".length);
        if (line.trim() === "" && data !== "") {
          yield data;
          data = "";
        }
      }
      demand(rest.length + data.length <= MAX_ANSWER, "an event is too long");
      silence = setTimeout(close, SILENCE_MS);
    }
  } finally {
    clearTimeout(silence);
    signal?.removeEventListener("abort", close);
    close();
  }
}
