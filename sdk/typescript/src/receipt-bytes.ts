// A receipt's binary form (docs/protocol.md, "The HTTP API"), which is under half as long as its JSON.
//
// Only the wire uses it. Decoding gives the plain object that the JSON would, in its one spelling, and verifies nothing.

import { bytesToHex } from "@noble/hashes/utils.js";
import { toAddress } from "./address.ts";
import { demand } from "./errors.ts";
import type { Predecessor, Receipt } from "./receipt.ts";

/** The media type of that form. */
export const BINARY = "application/vnd.lantern.borsh";

export class Reader {
  #rest: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#rest = bytes;
  }

  get isDone(): boolean {
    return this.#rest.length === 0;
  }

  take(size: number): Uint8Array {
    demand(size <= this.#rest.length, "the bytes are cut short");
    const taken = this.#rest.subarray(0, size);
    this.#rest = this.#rest.subarray(size);
    return taken;
  }

  hex(size: number): string {
    return bytesToHex(this.take(size));
  }

  bigint(size: number): bigint {
    return this.take(size).reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n);
  }

  number(size: 2 | 4 | 8): number {
    const value = Number(this.bigint(size));
    demand(Number.isSafeInteger(value), "a number is not an exact integer");
    return value;
  }

  /** It grows only as items are read, so a false count cannot claim memory. */
  list<T>(item: () => T): T[] {
    const items = [];
    for (let left = this.number(4); left > 0; left--) items.push(item());
    return items;
  }
}

/** The receipt that has exactly these bytes. Fields are evaluated in the order written, which is that of the bytes. */
export function decodeReceipt(bytes: Uint8Array): Receipt {
  const read = new Reader(bytes);
  const address = () => toAddress(read.take(32));
  const hash = () => read.hex(32);
  const payment = (): Predecessor => ({
    recipient: address(),
    amount: read.bigint(8).toString(),
    reference: read.hex(16),
  });

  const inclusion = {
    transfer: { sender: address(), sequence: read.number(8), ...payment() },
    run: read.number(2),
    earlier: read.list(payment),
    leaf: read.number(4),
    path: read.list(hash),
    first_path: read.list(hash),
  };
  const [issued, leaves, committee] = [read.number(8), read.number(2), read.number(2)];
  const header = { issued, leaves, ...(committee ? { committee } : {}), root: hash(), seal: hash() };
  const votes = read.list(() => ({
    voter: read.number(2),
    shortfalls: read.list(() => ({ run: read.number(2), accepted: read.number(2) })),
    signature: read.hex(64),
  }));

  demand(read.isDone, "bytes are left over after the receipt");
  return { inclusion, certificate: { header, votes } };
}
