// A validator's key, whose signatures the platform checks some ten times as fast as JavaScript can.
//
// Every variant of Ed25519 accepts only signatures that ZIP-215 does, provided that their scalar is reduced. But some
// refuse more. So the platform's yes is final, and its no is checked again, which keeps each verdict exactly ZIP-215's.

import type { KeyObject } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { base64urlnopad } from "@scure/base";

const node = globalThis.process?.getBuiltinModule?.("node:crypto");

export class Signer {
  readonly #key: Uint8Array;
  #nodeKey?: KeyObject;
  #webKey?: Promise<CryptoKey>;

  constructor(key: Uint8Array) {
    this.#key = key;
  }

  /** Whether it made `signature`. This is quick only in Node. */
  signed(message: Uint8Array, signature: Uint8Array): boolean {
    if (isReduced(signature) && this.#nodeAccepts(message, signature)) return true;
    return ed25519.verify(signature, message, this.#key, { zip215: true });
  }

  /** The same verdict, quickly in browsers too. */
  async signedSoon(message: Uint8Array, signature: Uint8Array, usesWeb = !node): Promise<boolean> {
    if (usesWeb && isReduced(signature) && (await this.#webAccepts(message, signature))) return true;
    return this.signed(message, signature);
  }

  #nodeAccepts(message: Uint8Array, signature: Uint8Array): boolean {
    if (!node) return false;
    try {
      this.#nodeKey ??= node.createPublicKey({
        format: "jwk",
        key: { kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(this.#key) },
      });
      return node.verify(null, message, this.#nodeKey, signature);
    } catch {
      return false;
    }
  }

  async #webAccepts(message: Uint8Array, signature: Uint8Array): Promise<boolean> {
    try {
      this.#webKey ??= crypto.subtle.importKey("raw", this.#key.slice(), "Ed25519", false, ["verify"]);
      return await crypto.subtle.verify("Ed25519", await this.#webKey, signature.slice(), message.slice());
    } catch {
      // An old browser, or a page that is not secure, has no Ed25519.
      return false;
    }
  }
}

/** Whether its scalar is below 2²⁵², which is just under the group's order. */
function isReduced(signature: Uint8Array): boolean {
  return signature[63]! < 0x10;
}
