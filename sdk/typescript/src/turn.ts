// Whether to sign a payment, and for which slot. Paying, moving and signing offline all ask this, and decide nothing more.
//
// **An order is signed only for the account's next slot, and only by a store that holds the receipt of every earlier one, and
// finds that order in none.** This is `Rules::turn` of `crates/wallet-rules`, for a wallet that has no ids.

import { isOrder, type Asked } from "./paid.ts";
import { NO_REFERENCE } from "./transfer.ts";

/** What the store and a read show, of the account and of the payment in question. */
export interface Books {
  /** The account's next slot. */
  next: number;
  /** What the account can spend in it. */
  spare: bigint;
  /** Whether the read may have left a contested transfer out. */
  isUndecided: boolean;
  /** Whether a transfer has paid this order, or may yet. */
  isMade: boolean;
  /** Whether this order has been cancelled since the call began. */
  isCalledOff: boolean;
  /** Whether anything is known to be signed that must settle first. */
  isTaken: boolean;
  /** Whether the store has the receipt of every settled slot. */
  isWhole: boolean;
  /** Whether a closed lane can afford the payment. */
  mayHide: boolean;
  /** Whether it may have been paid before the network was founded again. */
  mayPredate?: boolean;
  /** Whether this store made the last payment, so that nothing suggests another copy of the key. */
  isAlone: boolean;
  /** Whether this is a move, and a thief takes each slot sooner than a look could end. */
  isRacing?: boolean;
  /** The next slot as it was when this call last looked for locks. */
  lookedAt?: number;
  /** The slot of the marker that this call has paid. */
  markedAt?: number;
}

/**
 * - `made`: sign nothing, and report the earlier transfer.
 * - `finish`: see to what is signed already.
 * - `recall`: fetch the receipts that are lacking.
 * - `look`: ask every gateway what else the key has signed.
 * - `mark`: pay a marker in the next slot.
 * - `sign`: sign the payment for the next slot.
 *
 * The others are refusals.
 */
export type Turn =
  | "made"
  | "finish"
  | "recall"
  | "called_off"
  | "may_be_held"
  | "may_predate"
  | "unfunded"
  | "look"
  | "mark"
  | "sign";

/** What to do next about `asked`. `hasWord` if the user has checked that no other copy paid it. */
export function turn(asked: Asked, books: Books, hasWord = false): Turn {
  const mustBeSure = isOrder(asked) && !hasWord;
  if (books.isMade) return "made";
  if (books.isTaken) return "finish";
  if (mustBeSure && !books.isWhole) return "recall";
  if (books.isCalledOff) return "called_off";
  if (mustBeSure && books.mayPredate) return "may_predate";
  if (mustBeSure && books.mayHide) return "may_be_held";
  if (BigInt(asked.amount) > books.spare) return "unfunded";
  // A third rival for a contested slot would be held with the other two.
  const mayHaveRival = books.isUndecided || !(books.isAlone || books.isRacing);
  if (mayHaveRival && books.lookedAt !== books.next) return "look";
  // Two devices that each mean one more of the same could sign the same bytes, and both take one receipt for their own.
  const needsMarker = asked.again && asked.reference !== NO_REFERENCE;
  return needsMarker && books.markedAt !== books.next - 1 ? "mark" : "sign";
}
