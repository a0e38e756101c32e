// Transfers, and the proof that a sender signed two for one slot.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { addressBytes, type Address } from "./address.ts";
import { decimal, hex, join, u64, type Decimal, type Hex } from "./bytes.ts";
import { hash, isSigned, isWeak, underDomain } from "./crypto.ts";
import { demand, judge } from "./errors.ts";
import type { Key } from "./key.ts";
import type { Network } from "./network.ts";

const DOMAIN = "lantern/transfer";

/** The reference of a transfer that pays for no particular order. */
export const NO_REFERENCE: Hex = "00".repeat(16);
/** How a nonce begins: `lp/nonce`. */
const NONCE = "6c702f6e6f6e6365";

/** What is signed in place of no reference. Two devices would otherwise sign the same bytes, and both take one receipt. */
export const newNonce = (): Hex => NONCE + bytesToHex(randomBytes(8));

/** What `transfer` is for. That is `NO_REFERENCE` if it has only a nonce. */
export const referenceOf = ({ reference }: Pick<Transfer, "reference">): Hex =>
  reference.startsWith(NONCE) ? NO_REFERENCE : reference;

/** A place in an account's order. At most one transfer is ever certified for it. */
export interface Slot {
  sender: Address;
  sequence: number;
}

export interface Transfer extends Slot {
  recipient: Address;
  /** In the smallest unit. */
  amount: Decimal;
  /** Sixteen bytes that name the order that it pays for. */
  reference: Hex;
}

export interface SignedTransfer {
  transfer: Transfer;
  signature: Hex;
}

/** Two different signed transfers for one slot. */
export interface Equivocation {
  first: SignedTransfer;
  second: SignedTransfer;
}

export const slotName = ({ sender, sequence }: Slot): string => `${sender}/${sequence}`;

export function slotBytes({ sender, sequence }: Slot): Uint8Array {
  return join(addressBytes(sender), u64(sequence));
}

export function transferBytes(transfer: Transfer): Uint8Array {
  const { recipient, amount, reference } = transfer;
  return join(slotBytes(transfer), addressBytes(recipient), decimal(amount, 8), hex(reference, 16));
}

/** The hash of a transfer's fields. Use it to count each payment once. */
export function transferId(transfer: Transfer): Hex {
  return bytesToHex(hash("transfer", transferBytes(transfer)));
}

export function isSame(a: Transfer, b: Transfer): boolean {
  return (["sender", "sequence", "recipient", "amount", "reference"] as const).every((it) => a[it] === b[it]);
}

/** Orders slots as validators do: by the bytes of the sender's key, then by sequence. */
export function compareSlots(a: Slot, b: Slot): number {
  if (a.sender === b.sender) return a.sequence - b.sequence;
  return bytesToHex(addressBytes(a.sender)) < bytesToHex(addressBytes(b.sender)) ? -1 : 1;
}

/** Signing two transfers for one slot can hold their money for good. A Wallet does so only to call one off. */
export function signTransfer(network: Network, key: Key, transfer: Transfer): SignedTransfer {
  return { transfer, signature: key.sign(DOMAIN, network.message(transferBytes(transfer))) };
}

/** What a sender signs, with plain Ed25519. */
export function bytesToSign(network: Network, transfer: Transfer): Uint8Array {
  return underDomain(DOMAIN, network.message(transferBytes(transfer)));
}

/** Checks the fields and the sender's signature. Only a receipt proves that the transfer happened. */
export function verifyTransfer(network: Network, signed: SignedTransfer): Transfer {
  return judge(() => {
    const { sender, sequence, recipient, amount, reference } = signed.transfer;
    const message = network.message(transferBytes(signed.transfer));
    demand(amount !== "0", "the amount is zero");
    demand(![sender, recipient].map(addressBytes).some(isWeak), "a key has small order");
    demand(isSigned(addressBytes(sender), DOMAIN, message, signed.signature), "the signature is wrong");
    return { sender, sequence, recipient, amount, reference };
  });
}

/** Checks `proof`, and returns the slot that it makes contested. */
export function verifyEquivocation(network: Network, proof: Equivocation): Slot {
  const first = verifyTransfer(network, proof?.first);
  const second = verifyTransfer(network, proof.second);
  const conflict = compareSlots(first, second) === 0 && transferId(first) !== transferId(second);
  demand(conflict, "the two transfers do not conflict");
  return { sender: first.sender, sequence: first.sequence };
}
