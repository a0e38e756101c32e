// References that say when they were made: version 7 UUIDs. A lane that was closed before then cannot hold their payment.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Hex } from "./bytes.ts";

/** A reference for a new order, with the time `now` and 74 random bits. */
export function datedReference(now: number = Date.now()): Hex {
  const rest = randomBytes(10);
  rest[0] = 0x70 | (rest[0]! & 0x0f);
  rest[2] = 0x80 | (rest[2]! & 0x3f);
  return Math.floor(now).toString(16).padStart(12, "0") + bytesToHex(rest);
}

/** When `reference` was made, in milliseconds since the Unix epoch, if it says. */
export function dateOf(reference: Hex): number | undefined {
  return /^.{12}7.{3}[89ab]/i.test(reference) ? Number.parseInt(reference.slice(0, 12), 16) : undefined;
}
