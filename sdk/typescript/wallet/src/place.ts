// Where the owner is in the wallet, across a reload and the browser's Back button.

import type { Request } from "./receive.ts";

/** Gives Back a step to undo, so that it leads home and not out of the wallet. */
export function stepAway(): void {
  if (history.state !== "away") history.pushState("away", "");
}

/** What a screen shows, kept for a reload of this tab. */
class Kept<T> {
  readonly #key: string;

  constructor(name: string) {
    this.#key = `lantern-pay/${name}`;
  }

  get value(): T | null {
    return JSON.parse(sessionStorage.getItem(this.#key) ?? "null");
  }

  /** Keeps `value` until the owner is `leaving` its screen. */
  keep(value: T, leaving?: AbortSignal): void {
    sessionStorage.setItem(this.#key, JSON.stringify(value));
    leaving?.addEventListener("abort", () => this.forget());
  }

  forget(): void {
    sessionStorage.removeItem(this.#key);
  }
}

/** The link that is being offered to the payer. */
export const offeredLink = new Kept<string>("offered");
/** The link for which a checkout page opened this tab. */
export const checkoutLink = new Kept<string>("checkout");
/** The request that the owner is showing. */
export const shownRequest = new Kept<Request>("request");
