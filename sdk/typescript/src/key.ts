// Keys: made from a BIP-39 phrase by SLIP-10, and kept at rest only under a passphrase.

import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hmac } from "@noble/hashes/hmac.js";
import { scryptAsync } from "@noble/hashes/scrypt.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { generateMnemonic, mnemonicToSeedSync, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { toAddress, type Address } from "./address.ts";
import { hex, join, u8, u32, type Hex } from "./bytes.ts";
import { underDomain } from "./crypto.ts";
import { demand, LanternError } from "./errors.ts";

/** A key under a passphrase: scrypt, then XChaCha20-Poly1305. It is plain JSON. */
export interface SealedKey {
  version: 1;
  address: Address;
  salt: Hex;
  nonce: Hex;
  ciphertext: Hex;
}

/** A new recovery phrase. Whoever has it has the money. */
export function newPhrase(words: 12 | 24 = 24): string {
  return generateMnemonic(wordlist, (words / 3) * 32);
}

/** The Ed25519 seed at `path` under `seed`, by SLIP-10. Every index is hardened. */
export function derive(seed: Uint8Array, path: number[]): Uint8Array {
  let node = hmac(sha512, utf8ToBytes("ed25519 seed"), seed);
  for (const index of path) {
    demand(index >= 0, "an index is negative");
    node = hmac(sha512, node.subarray(32), join(u8(0), node.subarray(0, 32), u32(2 ** 31 + index).reverse()));
  }
  return node.slice(0, 32);
}

/** An Ed25519 secret key. It can be neither printed nor serialised. */
export class Key {
  readonly address: Address;
  readonly #seed: Uint8Array;

  /** The key for an RFC 8032 seed. */
  constructor(seed: Uint8Array) {
    this.#seed = Uint8Array.from(seed);
    this.address = toAddress(ed25519.getPublicKey(seed));
  }

  /** The key at m/44'/7368'/account'. */
  static fromPhrase(phrase: string, account = 0): Key {
    const words = phrase.trim().toLowerCase().split(/\s+/).join(" ");
    if (!validateMnemonic(words, wordlist)) throw new LanternError("phrase");
    return new Key(derive(mnemonicToSeedSync(words), [44, 7368, account]));
  }

  static async unseal(sealed: SealedKey, passphrase: string): Promise<Key> {
    return new Key(await unsealBytes(sealed, passphrase));
  }

  seal(passphrase: string): Promise<SealedKey> {
    return sealBytes(this.address, this.#seed, passphrase);
  }

  sign(domain: string, message: Uint8Array): Hex {
    return bytesToHex(ed25519.sign(underDomain(domain, message), this.#seed));
  }
}

/** Seals a secret of the account `address`. */
export async function sealBytes(
  address: Address,
  secret: Uint8Array,
  passphrase: string,
): Promise<SealedKey> {
  const open = { address, salt: bytesToHex(randomBytes(16)), nonce: bytesToHex(randomBytes(24)) };
  const cipher = await cipherFor(open, passphrase);
  return { version: 1, ...open, ciphertext: bytesToHex(cipher.encrypt(secret)) };
}

export async function unsealBytes(sealed: SealedKey, passphrase: string): Promise<Uint8Array> {
  demand(sealed.version === 1, "this version of the key file is unknown");
  const cipher = await cipherFor(sealed, passphrase);
  try {
    return cipher.decrypt(hexToBytes(sealed.ciphertext));
  } catch (cause) {
    throw new LanternError("passphrase", { cause });
  }
}

async function cipherFor(
  { address, salt, nonce }: Omit<SealedKey, "version" | "ciphertext">,
  passphrase: string,
) {
  // OWASP's figures: each guess takes 128 MiB.
  const key = await scryptAsync(passphrase.normalize("NFKD"), hex(salt, 16), {
    N: 2 ** 17,
    r: 8,
    p: 1,
    dkLen: 32,
  });
  return xchacha20poly1305(key, hex(nonce, 24), utf8ToBytes(address));
}
