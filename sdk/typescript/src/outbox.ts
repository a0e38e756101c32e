// The outbox: which transfer each slot of one account is for.
//
// A transfer claims its slot, durably, before it is signed, and a claim is never changed. The store lets
// exactly one writer create a name, so no crash, process or tab can sign two transfers for a slot. There
// is no lock, so none can go stale.

import type { Receipt } from "./receipt.ts";
import type { Transfer } from "./transfer.ts";

/** Durable JSON values, each written once. Implement this to keep an outbox in your own database. */
export interface Store {
  /** Atomically creates `name`, unless it exists. Resolves to whether it did, once that is durable. */
  create(folder: string, name: string, value: unknown): Promise<boolean>;
  /** The value of `name`, or undefined. What it returns must be durable. */
  read(folder: string, name: string): Promise<unknown>;
  list(folder: string): Promise<string[]>;
}

export class Outbox {
  readonly #store: Store;
  readonly #claims: string;
  readonly #receipts: string;
  /** Claims and receipts never change, so they can be remembered. */
  readonly #known = new Map<number, Transfer>();
  readonly #closed = new Map<number, Receipt>();

  constructor(store: Store, network: string, account: string) {
    this.#store = store;
    this.#claims = `${network}/${account}/transfers`;
    this.#receipts = `${network}/${account}/receipts`;
  }

  /** Whether `transfer` got its slot. */
  claim(transfer: Transfer): Promise<boolean> {
    return this.#store.create(this.#claims, `${transfer.sequence}`, transfer);
  }

  /** Every claim, in order of sequence. */
  async claims(): Promise<Transfer[]> {
    for (const name of await this.#store.list(this.#claims)) {
      if (this.#known.has(Number(name))) continue;
      this.#known.set(Number(name), (await this.#store.read(this.#claims, name)) as Transfer);
    }
    return [...this.#known.values()].sort((a, b) => a.sequence - b.sequence);
  }

  /** Keeps the receipt of a slot, whichever transfer won it. */
  async close(receipt: Receipt): Promise<void> {
    await this.#store.create(this.#receipts, `${receipt.inclusion.transfer.sequence}`, receipt);
  }

  async receipt(sequence: number): Promise<Receipt | undefined> {
    const receipt =
      this.#closed.get(sequence) ??
      ((await this.#store.read(this.#receipts, `${sequence}`)) as Receipt | undefined);
    if (receipt) this.#closed.set(sequence, receipt);
    return receipt;
  }

  async receipts(): Promise<Receipt[]> {
    for (const name of await this.#store.list(this.#receipts)) await this.receipt(Number(name));
    return [...this.#closed.values()];
  }
}
