// Quiet reads: one round, in which a quorum confirms that an account has signed nothing that the reader does not know of.
// `crates/protocol/src/quiet_read.rs` says why that is enough before a payment, and why it gives no balance.

import { addressBytes } from "./address.ts";
import { decimal, hex, join, u16, u64, type Decimal, type Hex } from "./bytes.ts";
import type { LineupId } from "./committee.ts";
import { Tree } from "./crypto.ts";
import { demand, judge } from "./errors.ts";
import type { Network } from "./network.ts";
import type { Query } from "./read.ts";

/** What a reader expects of an account's highest lane. It may have been credited more. */
export interface QuietQuery extends Query {
  next: number;
  credited: Decimal;
  debited: Decimal;
}

export interface QuietProof {
  lineup: LineupId;
  leaf: number;
  leaves: number;
  path: Hex[];
  /** `agreed` has a bit for each query that the signer agrees with, from the lowest. */
  witnesses: { signer: number; agreed: Decimal; signature: Hex }[];
}

export function quietLeaf({ nonce, account, next, credited, debited }: QuietQuery): Uint8Array {
  return join(hex(nonce, 16), addressBytes(account), u64(next), decimal(credited, 16), decimal(debited, 16));
}

/** Checks that a quorum agrees with the reader's own `query`, all under one lineup. */
export function verifyQuietRead(network: Network, query: QuietQuery, proof: QuietProof): void {
  judge(() => {
    const { lineup, leaf, leaves, path, witnesses } = proof;
    demand(witnesses.length <= network.genesis.validators.length, "there are too many witnesses");
    const root = new Tree(leaves).climb(quietLeaf(query), leaf, path);
    const shared = join(u16(lineup.committee), hex(lineup.hash, 32), u16(leaves), hex(root, 32));
    const claims = witnesses.map(({ signer, agreed, signature }) => {
      const statement = join(shared, decimal(agreed, 16));
      demand((BigInt(agreed) >> BigInt(leaf)) & 1n, "a witness does not agree");
      return { signer, statement, signature };
    });
    network.verifyFresh("lantern/quiet", claims, lineup.committee);
  });
}
