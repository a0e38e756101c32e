// How many of its gateways a subscription follows.
//
// If each subscriber followed every gateway, each gateway would serve every payment, and adding one would add no room. So one
// that knows all that it holds follows two, and now and then proves that it lacks nothing. Each proof that fails adds a
// gateway, until one shows what the others hid. One that cannot try such a proof follows them all.

import type { Gaps } from "./gaps.ts";
import { sleep } from "./time.ts";

/** With a second, one gateway that hides a payment does not delay it until the next proof. */
export const FEW = 2;
/** How often a subscriber's sum is checked, while it does not hear from every gateway. */
export const CHECK_MS = 60_000;

export class Few {
  readonly #gateways: number;
  readonly #end: AbortSignal;
  #count: number;
  /** For each gateway, in the order in which they are added: it aborts when that one is added or dropped. */
  readonly #changes: AbortController[];

  constructor(gateways: number, count: number, end: AbortSignal) {
    [this.#gateways, this.#count, this.#end] = [gateways, count, end];
    this.#changes = Array.from({ length: gateways }, () => new AbortController());
    end.addEventListener("abort", () => {
      for (const change of this.#changes) change.abort();
    });
  }

  /** Waits until the gateway of this `rank` is to be followed. The signal ends that. */
  async turn(rank: number): Promise<AbortSignal> {
    while (rank >= this.#count && !this.#end.aborted) await sleep(CHECK_MS, this.#changes[rank]!.signal);
    return this.#end.aborted ? this.#end : this.#changes[rank]!.signal;
  }

  /** Checks the subscriber's sum until the feed ends, first after `firstMs`. */
  async watch(gaps: Gaps, firstMs: number): Promise<void> {
    await sleep(firstMs, this.#end);
    while (!this.#end.aborted) {
      if (!gaps.isKnown) return this.#follow(this.#gateways);
      const isWhole = await gaps.lacksNothing(this.#end);
      this.#follow(isWhole ? FEW : Math.min(this.#count + 1, this.#gateways));
      if (isWhole || this.#count === this.#gateways) await sleep(CHECK_MS, this.#end);
    }
  }

  #follow(count: number): void {
    const [from, until] = [Math.min(count, this.#count), Math.max(count, this.#count)];
    this.#count = count;
    for (let rank = from; rank < until; rank++) {
      const change = this.#changes[rank]!;
      this.#changes[rank] = new AbortController();
      change.abort();
    }
  }
}
