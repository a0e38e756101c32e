// A set of payments that every tab shares, and that outlives a reload.

import { transferId, type Transfer } from "../../src/index.ts";

export class Marks {
  readonly #key: string;

  constructor(key: string) {
    this.#key = key;
  }

  /** Those of `all` that are in it. It is read each time, since another tab may have written. */
  among<T extends { transfer: Transfer }>(all: T[]): T[] {
    const ids = this.#read();
    const sequences = new Set(Object.values(ids));
    return all.filter(({ transfer }) => sequences.has(transfer.sequence) && transferId(transfer) in ids);
  }

  add(transfer: Transfer): void {
    this.#write({ ...this.#read(), [transferId(transfer)]: transfer.sequence });
  }

  delete(transfer: Transfer): void {
    const ids = this.#read();
    delete ids[transferId(transfer)];
    this.#write(ids);
  }

  /** The sequence of each, by its id. That spares hashing a whole history. */
  #read(): Record<string, number> {
    return JSON.parse(localStorage.getItem(this.#key) ?? "{}");
  }

  #write(ids: Record<string, number>): void {
    localStorage.setItem(this.#key, JSON.stringify(ids));
  }
}
