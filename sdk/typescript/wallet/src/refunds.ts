// A merchant service's refund names the payment that it returns, in its reference: see `books/returns.rs` there.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressBytes } from "../../src/address.ts";
import type { Transfer } from "../../src/index.ts";
import type { Activity } from "./account.ts";

const PREFIX = "9a70071d";

/** The payment that an arrival says it returns, if that went to the account which the refund comes from. */
export function refundedBy({ state, transfer }: Activity, activity: Activity[]): Transfer | undefined {
  if (state !== "received" || !transfer.reference.startsWith(PREFIX)) return undefined;
  const mask = sha256(concatBytes(utf8ToBytes("lantern/returned"), addressBytes(transfer.recipient)));
  const masked = hexToBytes(transfer.reference).subarray(4, 11);
  const sequence = masked.reduceRight((high, byte, at) => high * 256 + (byte ^ mask[at]!), 0);
  const paid = activity.find((it) => it.state === "confirmed" && it.transfer.sequence === sequence)?.transfer;
  return paid?.recipient === transfer.sender ? paid : undefined;
}
