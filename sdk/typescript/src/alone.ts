// What a wallet can take from its outbox in place of a quorum read, while no other copy of its key has been seen.
//
// Credits only grow, and a slot fixes every debit before it, so the last read still proves the funds. A gateway's glance
// says whether another copy has used the next slot since. That is only a hint. If it is false, the new transfer is beaten, or
// is a rival that the gateway could have hidden from a read too. It serves no payment that has a reference,
// which a lane that another copy has closed could pay again. For those, a quiet read proves the same (read-quiet.ts).
// `crates/client/src/wallet/ahead.rs` has the same rule.

import type { Decimal } from "./bytes.ts";
import type { Claim, Outbox } from "./outbox.ts";
import type { Balance } from "./read.ts";
import { isSame } from "./transfer.ts";

/** How many of the latest slots must be this wallet's own. */
const LATEST = 16;

/** What is proved of the account once a payment has settled. It is kept with that payment's claim. */
export interface Funds {
  amount: Decimal;
  credited: Decimal;
  paid: Decimal;
}

export function fundsAfter({ amount, credited, paid }: Balance, payment: bigint): Funds {
  return { amount: `${amount - payment}`, credited: `${credited}`, paid: `${paid + payment}` };
}

/** Whether this wallet made the payment that is confirmed in the slot `sequence`. */
export async function isOwn(outbox: Outbox, sequence: number): Promise<boolean> {
  const [claim, receipt] = await Promise.all([outbox.claimAt(sequence), outbox.receipt(sequence)]);
  return !!claim?.madeAt && !!receipt && isSame(receipt.inclusion.transfer, claim.transfer);
}

/** The last claim, if this wallet made each of the latest, all are confirmed, and nothing later is known to be signed. */
export async function lastIfAlone(outbox: Outbox): Promise<Claim | undefined> {
  const last = (await outbox.claims()).at(-1)?.sequence;
  if (last === undefined) return undefined;
  for (let sequence = last; sequence >= 0 && sequence > last - LATEST; sequence--)
    if (!(await isOwn(outbox, sequence))) return undefined;
  const isLatest = (await outbox.known()).all().every(({ sequence }) => sequence <= last);
  return isLatest ? outbox.claimAt(last) : undefined;
}

/** The least that a read would show, if nothing has been signed since `last`. */
export function balanceAfter({ transfer, till }: Claim): Balance | undefined {
  if (!till?.funds) return undefined;
  const [amount, credited] = [BigInt(till.funds.amount), BigInt(till.funds.credited)];
  const [next, paid] = [transfer.sequence + 1, BigInt(till.funds.paid)];
  return { amount, credited, debited: credited - amount, next, undecided: false, paid, held: 0n };
}
