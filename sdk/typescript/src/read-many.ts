// A quorum read of many accounts, under one set of signatures (docs/protocol.md, "Reading many accounts").
//
// Each witness lists only how it differs from the one before. So only the nodes above a change are hashed again.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Address } from "./address.ts";
import { hex, join, u16, u32, type Hex } from "./bytes.ts";
import { leavesBytes } from "./committee.ts";
import { hash } from "./crypto.ts";
import { demand, judge } from "./errors.ts";
import type { Network } from "./network.ts";
import { readLeaf, summarise, type Counters, type Reading } from "./read.ts";

/** The most accounts in one read, or in one feed. */
export const MAX_LISTED = 1024;

export interface ManyQuery {
  nonce: Hex;
  accounts: Address[];
}

export interface ManyProof {
  leaf: number;
  leaves: number;
  committee?: number;
  counters: Counters[];
  witnesses: {
    signer: number;
    changes: { index: number; counters: Counters }[];
    edges: Hex[] | null;
    signature: Hex;
  }[];
}

export function newManyQuery(accounts: Address[]): ManyQuery {
  return { nonce: bytesToHex(randomBytes(16)), accounts };
}

/** Checks that `proof` answers the reader's own query, and works out each account's balance. */
export function verifyManyRead(
  network: Network,
  { nonce, accounts }: ManyQuery,
  proof: ManyProof,
): Reading[] {
  return judge(() => {
    demand(proof.witnesses.length <= network.genesis.validators.length, "there are too many witnesses");
    demand(proof.counters.length === accounts.length, "an account has no answer");
    const leafAt = (at: number, counters: Counters) =>
      hash("leaf", readLeaf({ nonce, account: accounts[at]! }, counters));
    const counters = accounts.map((_, at) => proof.counters[at]!);
    const nodes = counters.map((it, at) => leafAt(at, it));
    const stretch = new Stretch(proof.leaf, nodes.length, proof.leaves);
    const [answers, changed] = [[] as Counters[][], new Set<number>()];
    let edges: Uint8Array[] = [];
    let root: Uint8Array | undefined;

    const claims = proof.witnesses.map(({ signer, changes, edges: own, signature }) => {
      let last = -1;
      for (const { index, counters: value } of changes) {
        u16(index);
        demand(last < index && index < accounts.length, "changes are out of order");
        [last, counters[index], nodes[index]] = [index, value, leafAt(index, value)];
        changed.add(index);
      }
      if (own) edges = own.map((it) => hex(it, 32));
      if (!root || own || last >= 0) root = stretch.climb(nodes, edges);
      answers.push([...counters]);
      return { signer, statement: join(leavesBytes(proof), root), signature };
    });
    network.verifyFresh(
      "lantern/readout",
      claims.sort((a, b) => a.signer - b.signer),
      proof.committee,
    );
    return counters.map((it, at) => summarise(changed.has(at) ? answers.map((all) => all[at]!) : [it]));
  });
}

/** The part of a Merkle tree over some consecutive leaves. A node that is given again as the same object is not hashed again. */
class Stretch {
  readonly #start: number;
  readonly #width: number;
  readonly #parents = new Map<Uint8Array, { right: Uint8Array; parent: Uint8Array }>();

  constructor(start: number, length: number, width: number) {
    u32(start);
    u32(width);
    demand(length > 0 && start + length <= width, "a leaf lies outside its tree");
    this.#start = start;
    this.#width = width;
  }

  climb(leaves: Uint8Array[], edges: Uint8Array[]): Uint8Array {
    let [nodes, start, used] = [[...leaves], this.#start, 0];
    const edge = () => {
      demand(used < edges.length, "there are too few edges");
      return edges[used++]!;
    };
    for (let width = this.#width; width > 1; width = Math.ceil(width / 2)) {
      const end = start + nodes.length;
      if (start % 2 === 1) nodes.unshift(edge());
      if (end % 2 === 1 && end < width) nodes.push(edge());
      const above = [];
      for (let at = 0; at < nodes.length; at += 2) above.push(this.#parent(nodes[at]!, nodes[at + 1]));
      [nodes, start] = [above, Math.floor(start / 2)];
    }
    demand(used === edges.length, "there are too many edges");
    return nodes[0]!;
  }

  #parent(left: Uint8Array, right?: Uint8Array): Uint8Array {
    if (!right) return left;
    const known = this.#parents.get(left);
    if (known?.right === right) return known.parent;
    const parent = hash("node", left, right);
    this.#parents.set(left, { right, parent });
    return parent;
  }
}
