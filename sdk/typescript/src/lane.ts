// Lanes: how an account goes on past a slot that may never settle (docs/protocol.md, "Lanes").
//
// A sequence's high bits name its lane, and the low 40 count within it. Slot 0 of any lane but the first is its opening,
// which cuts the row below it at a base. The old row keeps enough to pay whichever rival may be certified.

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Address } from "./address.ts";
import { decimal, type Hex } from "./bytes.ts";
import { NO_REFERENCE, referenceOf, type Transfer } from "./transfer.ts";

const LANE_SIZE = 2 ** 40;
export const HIGHEST_LANE = 8191;

/** The references of payments to oneself that take back what a closed lane holds, and that call a payment off. */
export const REFUND: Hex = bytesToHex(utf8ToBytes("lantern/refunded"));
export const CALL_OFF: Hex = bytesToHex(utf8ToBytes("lantern/call-off"));

/** Where one lane stands. It has spent up to `debited`, and owns the stretch from there to `credited`. */
export interface Row {
  /** Its first sequence that has not settled. */
  next: number;
  debited: bigint;
  /** All that the account was credited or, in a closed lane, the base of the lane above. */
  credited: bigint;
  /** Whether a validator said that it skipped a contested transfer of the account, or to it. */
  undecided: boolean;
}

export const laneOf = (sequence: number): number => Math.floor(sequence / LANE_SIZE);
export const firstOf = (lane: number): number => lane * LANE_SIZE;

export function opening(owner: Address, lane: number, base: bigint): Transfer {
  const reference = bytesToHex(decimal(`${base}`, 16));
  return { sender: owner, sequence: firstOf(lane), recipient: owner, amount: "1", reference };
}

/** Its base, if it is in an opening's slot. */
export function baseOf({ sequence, reference }: Transfer): bigint | undefined {
  if (sequence === 0 || sequence % LANE_SIZE !== 0) return undefined;
  return hexToBytes(reference).reduceRight((base, byte) => (base << 8n) | BigInt(byte), 0n);
}

/** What a wallet's own upkeep is for. These go from an account to itself, and pay nobody. */
export function upkeepOf(transfer: Transfer): "opening" | "refund" | "call-off" | "marker" | undefined {
  const { sender, recipient, amount, reference } = transfer;
  if (sender !== recipient) return undefined;
  if (baseOf(transfer) !== undefined) return amount === "1" ? "opening" : undefined;
  if (reference === REFUND) return "refund";
  if (amount === "1" && reference !== NO_REFERENCE && referenceOf(transfer) === NO_REFERENCE) return "marker";
  return reference === CALL_OFF ? "call-off" : undefined;
}

/** Whether `transfer` is one with which a wallet takes a slot from its own payment. */
export function callsOff(transfer: Transfer): boolean {
  return ["call-off", "refund"].includes(upkeepOf(transfer) ?? "");
}

/** The transfer that calls `payment` off. Every device signs the same bytes for one. */
export function callOffOf({ sender, sequence }: Transfer): Transfer {
  return { sender, sequence, recipient: sender, amount: "1", reference: CALL_OFF };
}
