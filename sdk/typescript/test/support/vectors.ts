// The vectors that the Rust tests make and check.

import { readFileSync } from "node:fs";
import { toAddress } from "../../src/address.ts";
import { Key, Network } from "../../src/index.ts";

export const vectors = JSON.parse(
  readFileSync(new URL("../../../../docs/vectors.json", import.meta.url), "utf8"),
);
export const network = new Network(vectors.genesis.json);

/** The key whose seed is 32 of `byte`. Validator i has the byte i + 1. */
export const key = (byte: number) => new Key(new Uint8Array(32).fill(byte));
export const [alice, bob, carol] = [key(0xa1), key(0xb0), key(0xca)];

/** A well-formed address that is not a point of the curve, so that no key can sign for it. */
export const NOBODY = toAddress(Uint8Array.from({ length: 32 }, (_, at) => (at === 0 ? 2 : 0)));
