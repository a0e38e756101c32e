// A read's compact proof (docs/protocol.md, "A compact proof"). Decoding gives the witnesses that the JSON would, and
// verifies nothing.

import { bytesToHex } from "@noble/hashes/utils.js";
import { demand } from "./errors.ts";
import { Reader } from "./receipt-bytes.ts";

/** How one kind of counters is laid out. */
export interface Layout<T> {
  /** Their length, with the flag that ends them. */
  size: number;
  read: (read: Reader) => T;
}

/** Fields are read in the order written, which is that of the bytes. */
export class CompactProof<T> {
  readonly leaf: number;
  readonly leaves: number;
  readonly committee: number;
  /** In rising order of signer. */
  readonly witnesses: { signer: number; counters: T; path: string[]; signature: string }[] = [];

  constructor(bytes: Uint8Array, { size, read: countersOf }: Layout<T>, validators: number) {
    const read = new Reader(bytes);
    [this.leaf, this.leaves, this.committee] = [read.number(2), read.number(2), read.number(2)];
    demand(this.leaf < this.leaves && this.leaves <= 1024, "the leaf is not in the tree");

    let depth = 0;
    for (let [at, width] = [this.leaf, this.leaves]; width > 1; [at, width] = [at >> 1, (width + 1) >> 1])
      if ((at ^ 1) < width) depth++;
    const padded = 8 * Math.ceil(size / 8);
    const body = new Uint8Array(padded + 32 * depth);
    const node = (_: unknown, at: number) => bytesToHex(body.subarray(padded + 32 * at).subarray(0, 32));

    while (!read.isDone) {
      demand(this.witnesses.length < validators, "there are too many witnesses");
      const [signer, signature] = [read.number(2), read.hex(64)];
      for (let changes = read.take(1)[0]!; changes > 0; changes--) {
        const at = 8 * read.take(1)[0]!;
        demand(at < body.length, "a word is beyond the path");
        body.set(read.take(8), at);
      }
      const isPadded = body.subarray(size, padded).every((byte) => byte === 0);
      demand(isPadded && body[size - 1]! <= 1, "the counters are malformed");
      const path = Array.from({ length: depth }, node);
      this.witnesses.push({ signer, counters: countersOf(new Reader(body)), path, signature });
    }
    this.witnesses.sort((a, b) => a.signer - b.signer);
  }
}
