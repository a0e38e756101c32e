// Whether an order had closed when its payment went through. A transfer is final even so, but it has then bought nothing.

import { askInvoiceAt, type Invoice } from "../../src/shop.ts";
import type { Receipt } from "../../src/index.ts";
import { orderKey, type Order } from "./payees.ts";

export type Closed = "cancelled" | "expired";

interface Known {
  /** The link's deadline, in seconds since the Unix epoch. */
  expires?: number;
  /** What its shop last said, or `untold` if it keeps no such invoice. */
  state?: Invoice["state"] | "untold";
}

export class Closings {
  readonly #key: string;
  readonly #asking = new Set<string>();

  constructor(key: string) {
    this.#key = key;
  }

  /** Why the payment with this `receipt` may have come too late. Neither reason rests on this device's clock. */
  of({ inclusion, certificate }: Receipt): Closed | undefined {
    const { state, expires = Infinity } = this.#read(inclusion.transfer);
    if (state === "paid") return undefined;
    if (state === "cancelled" || state === "expired") return state;
    return certificate.header.issued > expires * 1000 ? "expired" : undefined;
  }

  noteDeadline(order: Order, expires?: number): void {
    if (expires !== undefined) this.#write(order, { expires });
  }

  noteCancelled(order: Order): void {
    this.#write(order, { state: "cancelled" });
  }

  /** Asks the shop at `origin`, unless it has said its last word. Says whether that brought news. */
  async ask(origin: string, order: Order): Promise<boolean> {
    const { state: before = "open" } = this.#read(order);
    // Past its deadline, a shop may yet learn that it was paid in time.
    if (!["open", "expired"].includes(before) || this.#asking.has(orderKey(order))) return false;
    this.#asking.add(orderKey(order));
    const state = await askInvoiceAt(origin, order.reference).then(
      (invoice) => invoice?.state ?? ("untold" as const),
      () => before,
    );
    this.#asking.delete(orderKey(order));
    if (state !== before) this.#write(order, { state });
    return state !== before;
  }

  #read(order: Order): Known {
    return JSON.parse(localStorage.getItem(`${this.#key}/${orderKey(order)}`) ?? "{}");
  }

  #write(order: Order, news: Known): void {
    localStorage.setItem(
      `${this.#key}/${orderKey(order)}`,
      JSON.stringify({ ...this.#read(order), ...news }),
    );
  }
}
