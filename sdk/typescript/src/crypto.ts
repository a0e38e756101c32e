// SHA-256 under a tag, Merkle paths of RFC 6962, and Ed25519 under the rules of ZIP-215.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex, join, u8, u32, type Hex } from "./bytes.ts";
import { demand } from "./errors.ts";

const TAGS = {
  leaf: 0,
  node: 1,
  transfer: 2,
  run: 3,
  genesis: 4,
  stake: 8,
  stakeRetry: 9,
  credits: 10,
  roster: 11,
} as const;

export function hash(tag: keyof typeof TAGS, ...parts: Uint8Array[]): Uint8Array {
  return sha256(join(u8(TAGS[tag]), ...parts));
}

/** A Merkle tree, of which only paths are known. Neighbouring leaves share most of theirs, which is then hashed once. */
export class Tree {
  readonly #leaves: number;
  /** The last node that was worked out at each height. */
  readonly #last: { left: Hex; right: Hex; parent: Hex }[] = [];

  constructor(leaves: number) {
    u32(leaves);
    this.#leaves = leaves;
  }

  /** The root that `path` leads to from the leaf that holds `data`, at `index`. */
  climb(data: Uint8Array, index: number, path: Hex[]): Hex {
    u32(index);
    demand(index < this.#leaves, "a leaf lies outside its tree");
    let node = bytesToHex(hash("leaf", data));
    let used = 0;
    const sibling = () => {
      demand(used < path.length, "a Merkle path is too short");
      return path[used++]!;
    };
    for (let height = 0, width = this.#leaves; width > 1; height++, width = Math.ceil(width / 2)) {
      if (index % 2 === 1) node = this.#parent(height, sibling(), node);
      else if (index + 1 < width) node = this.#parent(height, node, sibling());
      index = Math.floor(index / 2);
    }
    demand(used === path.length, "a Merkle path is too long");
    return node;
  }

  #parent(height: number, left: Hex, right: Hex): Hex {
    const last = this.#last[height];
    if (last && last.left === left && last.right === right) return last.parent;
    const parent = bytesToHex(hash("node", hex(left, 32), hex(right, 32)));
    this.#last[height] = { left, right, parent };
    return parent;
  }
}

/** What Ed25519 itself signs. */
export function underDomain(domain: string, message: Uint8Array): Uint8Array {
  return join(u8(domain.length), utf8ToBytes(domain), message);
}

/** Gives the same verdict as every validator, on every input. WebCrypto does not promise that. */
export function isSigned(key: Uint8Array, domain: string, message: Uint8Array, signature: Hex): boolean {
  return ed25519.verify(hex(signature, 64), underDomain(domain, message), key, { zip215: true });
}

/** Whether `key` encodes a point of the curve, as ZIP-215 decodes them. If not, nobody can sign for it. */
export function isPoint(key: Uint8Array): boolean {
  return ed25519.utils.isValidPublicKey(key, true);
}

/** Whether `key` encodes a point of small order, for which anyone can sign. */
export function isWeak(key: Uint8Array): boolean {
  return isPoint(key) && ed25519.Point.fromBytes(key, true).isSmallOrder();
}
