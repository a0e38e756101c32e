// Waiting, in ways that can be cancelled and that leave no timer behind.

/** The longest that a loop over a stranger's list may keep the event loop to itself. */
const SLICE_MS = 20;

/** About 23 days. A timer takes any time over 2³¹ ms for 1 ms. */
export const LONGEST_TIMEOUT_MS = 2e9;

/** Resolves after `ms`, or as soon as `signal` aborts. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    if (signal?.aborted) return resolve();
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
}

/** How long to wait after `failures` in a row. The jitter keeps wallets from all returning at once. */
export function backoff(failures: number): number {
  return Math.min(100 * 2 ** failures, 2000) * (0.5 + Math.random());
}

/** By when a call must have asked every gateway, so that the last still has time to answer. */
export function lastCall(timeoutMs: number): number {
  return (timeoutMs * 2) / 3;
}

/** The time of one call, which all its requests share. */
export class Clock {
  readonly timeoutMs: number;
  readonly #began: number;
  readonly #end: number;
  /** Each ends the call early. */
  readonly stops: AbortSignal[];

  constructor(
    timeoutMs: number,
    began = performance.now(),
    end = began + timeoutMs,
    stops: AbortSignal[] = [],
  ) {
    this.stops = stops;
    this.timeoutMs = timeoutMs;
    this.#began = began;
    this.#end = end;
  }

  get leftMs(): number {
    return this.stops.some(({ aborted }) => aborted) ? 0 : Math.max(this.#end - performance.now(), 0);
  }

  /** How long it is until `ms` after the call began. */
  until(ms: number): number {
    return Math.max(this.#began + ms - performance.now(), 0);
  }

  /** The same call, for a step that may take at most `ms`. */
  part(ms: number, signal?: AbortSignal): Clock {
    const end = Math.min(this.#end, performance.now() + ms);
    return new Clock(this.timeoutMs, this.#began, end, signal ? [...this.stops, signal] : this.stops);
  }
}

/** What ends some work early: a signal, or any of several. */
export type Stops = AbortSignal | undefined | (AbortSignal | undefined)[];

/** Runs `work` with a signal that aborts after `ms`, when `outer` does, or once the work is over. */
export async function within<T>(
  ms: number,
  outer: Stops,
  work: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const controller = new AbortController();
  const abort = () => controller.abort();
  const timer = setTimeout(abort, ms);
  const stops = [outer].flat();
  if (stops.some((stop) => stop?.aborted)) abort();
  for (const stop of stops) stop?.addEventListener("abort", abort);
  try {
    return await work(controller.signal);
  } finally {
    clearTimeout(timer);
    for (const stop of stops) stop?.removeEventListener("abort", abort);
    abort();
  }
}

/** Each of `items`, with a turn for the event loop whenever the work on them has taken a while. */
export async function* politely<T>(items: Iterable<T>, signal?: AbortSignal): AsyncGenerator<T> {
  let rested = performance.now();
  for (const item of items) {
    if (performance.now() - rested > SLICE_MS) {
      await sleep(0);
      signal?.throwIfAborted();
      rested = performance.now();
    }
    yield item;
  }
}
