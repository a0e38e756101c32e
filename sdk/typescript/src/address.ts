// Addresses: Ed25519 public keys in bech32m, whose checksum catches any four mistyped characters.

import { bech32m } from "@scure/base";
import { u16 } from "./bytes.ts";
import { hash, isPoint, isWeak } from "./crypto.ts";
import { LanternError } from "./errors.ts";

/** An account or a validator: `lp1…`, in lower case. */
export type Address = string;

export function toAddress(key: Uint8Array): Address {
  return bech32m.encode("lp", bech32m.toWords(key));
}

/** The last addresses that were decoded. A long history names the same ones again and again, and each costs several hashes' time. */
const decodedBefore = new Map<Address, Uint8Array>();
const REMEMBERED = 1 << 14;

export function addressBytes(address: Address): Uint8Array {
  const known = decodedBefore.get(address);
  if (known) return known.slice();

  const decoded = bech32m.decodeUnsafe(address);
  const key = decoded && bech32m.fromWordsUnsafe(decoded.words);
  // Writing it back checks the prefix and the case at once.
  if (!(key && key.length === 32) || toAddress(key) !== address) throw new LanternError("address");
  if (decodedBefore.size >= REMEMBERED) decodedBefore.clear();
  decodedBefore.set(address, key);
  return key.slice();
}

/** Checks an address that a person gave, and returns its one spelling. */
export function parseAddress(input: string): Address {
  const address = spellAddress(input);
  if (isWeak(addressBytes(address))) throw new LanternError("address");
  return address;
}

/** The same, for one that is only to be read. To look for a weak key costs far more than the rest. */
export function spellAddress(input: string): Address {
  const typed = input.trim();
  // QR codes use capitals. Mixed case is an error in bech32m.
  const address = /^[0-9A-Z]+$/.test(typed) ? typed.toLowerCase() : typed;
  addressBytes(address);
  return address;
}

/** Where the stake of `account`'s `lane` is held. It is not a point of the curve, so nobody can ever spend from it. */
export function stakeAddress(account: Address, lane = 0): Address {
  const staker = lane === 0 ? addressBytes(account) : hash("stake", addressBytes(account), u16(lane));
  let candidate = hash("stake", staker);
  while (isPoint(candidate)) candidate = hash("stakeRetry", candidate);
  return toAddress(candidate);
}

/**
 * Refuses a recipient that no key can sign for. Validators would confirm such a payment, and the money would
 * be gone. The exception is the sender's own stake, where that is the purpose.
 */
export function checkRecipient(sender: Address, recipient: Address, lane = 0): void {
  const isSpendable = isPoint(addressBytes(recipient));
  if (!isSpendable && recipient !== stakeAddress(sender, lane)) throw new LanternError("unspendable");
}
