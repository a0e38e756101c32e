// Kept connections that have died without a word.
//
// After a change of network, a request on a kept connection gets no answer, while a new connection works at once. A
// gateway with a backlog is silent too, and must not be sent copies. So a silent request is repeated only once its gateway
// has said that it has no backlog. The first request stays open.
//
// `fetch` chooses the connection. But a request that waits keeps its own from being chosen, and ending it closes that.

import { sleep, within } from "./time.ts";

/** How long a request may be silent before its connection is doubted. That doubles each time. */
const DOUBT_AFTER_MS = 1500;
/** How many pulses go out within that time, each on another connection. A browser opens at most six to one host. */
const PULSES = 4;

type Send<T> = (signal: AbortSignal) => Promise<T>;

/** The requests to one gateway. */
export class Silence {
  readonly #hasNoBacklog: Send<boolean>;
  /** Requests that are silent together share one answer. */
  #last?: { isReady: Promise<boolean>; at: number };

  constructor(hasNoBacklog: Send<boolean>) {
    this.#hasNoBacklog = hasNoBacklog;
  }

  /** What `read` makes of the first response to `send`, which must be safe to repeat. */
  async outlast<T>(
    send: Send<Response>,
    read: (response: Response) => Promise<T>,
    outer: AbortSignal,
  ): Promise<T> {
    const [first, copies] = [new AbortController(), new AbortController()];
    const end = () => {
      first.abort();
      copies.abort();
    };
    if (outer.aborted) end();
    outer.addEventListener("abort", end);
    try {
      return await new Promise<T>((resolve, reject) => {
        const take = (loser: AbortController) => (response: Response) => {
          loser.abort();
          return read(response).then(resolve, reject);
        };
        let isReplaced = false;
        send(first.signal).then(take(copies), (error) => (isReplaced && !outer.aborted) || reject(error));
        void this.#repeat(send, copies.signal).then((copy) => {
          isReplaced = copy !== undefined;
          return copy && take(first)(copy);
        });
      });
    } finally {
      outer.removeEventListener("abort", end);
      end();
    }
  }

  /** Sends copies until one is answered, or `signal` ends them all. */
  async #repeat(send: Send<Response>, signal: AbortSignal): Promise<Response | undefined> {
    await sleep(DOUBT_AFTER_MS, signal);
    for (let waitMs = 2 * DOUBT_AFTER_MS; !signal.aborted; waitMs *= 2) {
      const copy = new AbortController();
      const end = () => copy.abort();
      signal.addEventListener("abort", end);
      const timer = setTimeout(end, waitMs);
      const isReady = await this.#isReady(signal);
      const response = isReady ? await send(copy.signal).catch(() => undefined) : undefined;
      // A copy that is turned away must not cost the first its place in the queue.
      if (response && response.status !== 429) {
        clearTimeout(timer);
        return response;
      }
      await sleep(waitMs, copy.signal);
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
    }
    return undefined;
  }

  #isReady(outer: AbortSignal): Promise<boolean> {
    if (this.#last && performance.now() - this.#last.at < DOUBT_AFTER_MS) return this.#last.isReady;
    const isReady = within(2 * DOUBT_AFTER_MS, outer, (signal) => {
      const pulse = async (_: unknown, turn: number) => {
        await sleep((turn * DOUBT_AFTER_MS) / PULSES, signal);
        return this.#hasNoBacklog(signal);
      };
      return Promise.any(Array.from({ length: PULSES }, pulse));
    }).catch(() => false);
    this.#last = { isReady, at: performance.now() };
    return isReady;
  }
}
