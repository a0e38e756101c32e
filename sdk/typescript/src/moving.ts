// Leaving a stolen key. An account is one key for ever, so all that can be done is to move its money to another, first.
//
// A move has no reference, and needs no history: to repeat it can only move more of what should go.

import type { Receipt } from "./receipt.ts";
import type { Hold } from "./rules.ts";

/** What a move did, and what it had to leave. */
export interface Moved {
  amount: bigint;
  /** There is none if nothing was moved. */
  receipt?: Receipt;
  /** What stays although it can be spent, since it is too little to open the new account. */
  left: bigint;
  /** What closed lanes keep. It can be moved only if it comes free. */
  holds: Hold[];
}

/** What the owner must be told after a move. */
export const MOVE_WARNING =
  "The old key still works, and nothing can revoke it. Whoever has it can take or freeze whatever reaches the old address " +
  "before you sweep it, refunds included, and can sign links and challenges in its name. So give everyone the new address. " +
  "The old account's reserve and stake stay behind. If the recovery phrase was stolen, so is every other account of it.";
