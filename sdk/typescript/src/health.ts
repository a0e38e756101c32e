// What a client knows of its gateways: how near each is, and whether it can serve (docs/protocol.md, "Pulses").
//
// A late receipt does not say whether the gateway has failed or the network is slow, and only in the first case does a
// copy help. So a client takes a gateway's pulse: a question that no queue holds up. All of this is the gateway's own
// word, so it only decides whom to ask first.

import { sleep, within } from "./time.ts";

/** A gateway is near if its round trip is at most this much longer than the nearest one's. */
const DETOUR_MS = 40;
/** A pulse may take this long beyond three round trips. It is also the least time between two. */
const PULSE_MS = 100;
/** No pulse stays open for longer, and a call that waits takes one at least this often. */
const LONGEST_PULSE_MS = 5000;
/** The round trip of a gateway that has not been measured: across the world. */
const FIRST_ROUND_TRIP_MS = 300;
/** A first request takes up to this many round trips: for the name, TCP, TLS and itself. */
const COLD_ROUND_TRIPS = 4;
/** How long a distance is believed. A wallet may have moved since. */
const DISTANCE_LASTS_MS = 300_000;
/** A gateway that is silent this long after another has answered is not waited for. */
const GRACE_MS = 500;

/** A gateway is `busy` if it has a backlog, and `ailing` if it is silent or has no quorum. */
export type Condition = "ready" | "busy" | "ailing";

/** Asks a gateway how it is. Only an answer that `isPulse` gives a distance. It rejects if there is no answer. */
export type Ask = (url: string, signal: AbortSignal) => Promise<{ condition: Condition; isPulse: boolean }>;

interface Health {
  found?: Condition;
  /** When it was last surveyed, or was found not to be ready. */
  checkedAt: number;
  /** When the open pulse began. */
  began?: number;
  /** The latest, which grows with its load. */
  roundTripMs?: number;
  /** The least round trip of the last survey. With none, it counts as near. */
  distanceMs?: number;
}

export class Pulses {
  readonly #gateways: Map<string, Health>;
  readonly #ask?: Ask;
  readonly #detourMs: number;
  /** The senders whose keys have other copies. No gateway is far for them. */
  readonly copied = new Set<string>();
  readonly #listeners = new Set<() => void>();
  /** Ends open pulses once no call is left, so that they keep no program running. */
  #idle = new AbortController();

  /** With no way to `ask`, or only one gateway, all stay ready. */
  constructor(urls: readonly string[], ask?: Ask, detourMs = DETOUR_MS) {
    this.#gateways = new Map(urls.map((url) => [url, { checkedAt: -Infinity }]));
    this.#ask = urls.length > 1 ? ask : undefined;
    this.#detourMs = detourMs;
  }

  condition(url: string): Condition {
    return this.#gateways.get(url)!.found ?? "ready";
  }

  ails(url: string): boolean {
    return this.condition(url) === "ailing";
  }

  /** Whether the gateway says now that it has no backlog. */
  async hasNoBacklog(url: string, signal: AbortSignal): Promise<boolean> {
    const answer = await this.#ask?.(url, signal).catch(() => undefined);
    return answer?.condition === "ready" && answer.isPulse;
  }

  /** Resolves once `url` leaves a pulse unanswered, or at `signal`. One that waits for its validators still answers those. */
  async untilSilent(url: string, signal: AbortSignal): Promise<void> {
    const health = this.#gateways.get(url)!;
    const isSilent = () => performance.now() >= (health.began ?? Infinity) + patienceMs(health);
    const watching = new AbortController();
    void this.watch(
      () => [url],
      () => {},
      watching.signal,
    );
    await sleep(GRACE_MS, signal);
    while (!signal.aborted && !isSilent()) await sleep(PULSE_MS, signal);
    watching.abort();
  }

  /** The near gateways, then the far ones, then those that ail. Each group keeps its order in `ranked`. */
  order(sender: string, ranked: readonly string[]): string[] {
    const [reachMs, now] = [this.copied.has(sender) ? Infinity : this.#reachMs(), performance.now()];
    const group = (url: string) => {
      const { found, began = now, distanceMs = found ? 0 : now - began } = this.#gateways.get(url)!;
      return found === "ailing" ? 2 : Number(distanceMs >= reachMs);
    };
    return [...ranked].sort((a, b) => group(a) - group(b));
  }

  /** Waits until no open pulse can change the first of that order. */
  async knowFirst(sender: string, ranked: readonly string[], signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const [first, second] = this.order(sender, ranked);
      const { found, began, distanceMs } = this.#gateways.get(first!)!;
      if (found || began === undefined || distanceMs !== undefined || this.ails(second!)) return;
      await sleep(DETOUR_MS / 8, signal);
    }
  }

  /** Keeps watch over the gateways that a call has `asked`, until `signal` ends the call. */
  async watch(asked: () => string[], onNews: () => void, signal: AbortSignal): Promise<void> {
    if (!this.#ask || signal.aborted) return;
    const began = performance.now();
    this.#listeners.add(onNews);
    for (const [url, health] of this.#gateways) if (needsSurvey(health)) void this.#take(url);

    await sleep(2 * PULSE_MS, signal);
    while (!signal.aborted) {
      const allAil = asked().length > 0 && asked().every((url) => this.ails(url));
      const waited = performance.now() - began;
      // A copy is soon due, unless the others are busy too.
      const mayCopy =
        waited >= LONGEST_PULSE_MS / 2 && asked().every((url) => this.condition(url) === "busy");
      for (const url of allAil || mayCopy ? this.#gateways.keys() : asked()) void this.#take(url);
      // They are frequent only while a copy could still be on time, so that a backlog's wallets ask little.
      await sleep(waited < 6 * PULSE_MS ? PULSE_MS : Math.min(waited, LONGEST_PULSE_MS), signal);
    }

    // A wallet's next call follows at once, and needs the same answers.
    await sleep(PULSE_MS);
    this.#listeners.delete(onNews);
    if (this.#listeners.size > 0) return;
    this.#idle.abort();
    this.#idle = new AbortController();
  }

  /** A survey takes a second pulse, since the first, which took `firstMs`, may have had to connect. */
  async #take(url: string, firstMs?: number): Promise<void> {
    const health = this.#gateways.get(url)!;
    if (health.began !== undefined) return;
    const [began, { signal }] = [performance.now(), this.#idle];
    const isSurvey = firstMs !== undefined || needsSurvey(health);
    health.began = began;
    const overdue = setTimeout(() => this.#find(health, "ailing"), patienceMs(health));
    const answer = await within(LONGEST_PULSE_MS, signal, (it) => this.#ask!(url, it)).catch(() => undefined);
    clearTimeout(overdue);
    health.began = undefined;

    const tookMs = performance.now() - began;
    if (signal.aborted) {
      if (!health.found && tookMs >= this.#reachMs()) health.distanceMs ??= tookMs;
      return;
    }
    if (answer) health.roundTripMs = tookMs;
    if (isSurvey) health.checkedAt = performance.now();
    if (isSurvey && answer?.isPulse) {
      const { distanceMs = Infinity } = health;
      const before = tookMs / COLD_ROUND_TRIPS <= distanceMs ? distanceMs : Infinity;
      health.distanceMs = Math.min(tookMs, firstMs ?? before);
      if (firstMs === undefined && tookMs / COLD_ROUND_TRIPS < this.#reachMs()) void this.#take(url, tookMs);
    }
    this.#find(health, answer?.condition ?? "ailing");
  }

  #find(health: Health, condition: Condition): void {
    const hasFailed = condition === "ailing" && health.found !== "ailing";
    health.found = condition;
    // The others' records may be old. In an outage, each would otherwise get a copy in turn.
    if (hasFailed) for (const url of this.#gateways.keys()) if (!this.ails(url)) void this.#take(url);
    if (condition !== "ready") health.checkedAt = performance.now();
    for (const listener of this.#listeners) listener();
  }

  /** The distance from which a gateway is far. */
  #reachMs(): number {
    const well = [...this.#gateways.values()].filter(({ found }) => found !== "ailing");
    return Math.min(...well.map(({ distanceMs }) => distanceMs ?? Infinity)) + this.#detourMs;
  }
}

function patienceMs({ roundTripMs = FIRST_ROUND_TRIP_MS }: Health): number {
  return PULSE_MS + 3 * roundTripMs;
}

function needsSurvey(health: Health): boolean {
  const lastsMs = health.found === "ready" ? DISTANCE_LASTS_MS : patienceMs(health);
  return performance.now() >= health.checkedAt + lastsMs;
}
