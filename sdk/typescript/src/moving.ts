// Leaving a stolen key. An account is one key for ever, so all that can be done is to move its money to another, first.
//
// A move has no reference, and needs no history: to repeat it can only move more of what should go.
//
// A thief who pays in a loop would beat every try that begins with a read. But the receipt that beats a move says exactly what
// is left, and that the next slot is due. So once another copy is seen to be that busy, the move races it on receipts alone.

import type { Address } from "./address.ts";
import type { Client } from "./client.ts";
import { hasCode } from "./errors.ts";
import { laneOf } from "./lane.ts";
import type { Outbox } from "./outbox.ts";
import type { Balance } from "./read.ts";
import type { Receipt } from "./receipt.ts";
import type { Hold, Rules } from "./rules.ts";
import type { Sender } from "./sender.ts";
import type { View } from "./view.ts";

/** How many tries a race lasts. Behind a thief who is quicker, only a read catches up. */
const RACE = 16;
/** How many slots may pass during the wait for a quiet account. */
const BUSY = 2;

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

/** Where the account stands, for a move to be signed on with no other read. */
export interface Footing {
  balance: Balance;
  /** Whether another copy of the key takes each slot sooner than a look could end. */
  isRacing: boolean;
}

/** What a move needs of its wallet. */
export interface Moving {
  address: Address;
  rules: Rules;
  outbox: Outbox;
  view: View;
  sender: Sender;
  inTurn<T>(work: () => Promise<T>): Promise<T>;
  pay(amount: bigint, footing: Footing): Promise<Receipt>;
}

/** Moves all that the account can spend to `to`. An earlier move that this call finishes counts as its own. */
export async function move(client: Client, wallet: Moving, to: Address): Promise<Omit<Moved, "holds">> {
  const { outbox, view } = wallet;
  const earlier = await view.states((await outbox.claims()).filter(({ recipient }) => recipient === to));
  const unfinished = earlier.filter(({ state }) => state === "pending").map(({ transfer }) => transfer);
  const { receipt, left } = await moveRest(client, wallet);

  const finished = (await view.states(unfinished)).flatMap((it) =>
    it.state === "confirmed" ? it.receipt : [],
  );
  const receipts = receipt ? [...finished, receipt] : finished;
  const amount = receipts.reduce((sum, it) => sum + BigInt(it.inclusion.transfer.amount), 0n);
  return { amount, left, ...(receipts.length > 0 && { receipt: receipts.at(-1) }) };
}

async function moveRest(client: Client, wallet: Moving): Promise<Pick<Moved, "receipt" | "left">> {
  const { outbox, rules } = wallet;
  let footing: Footing | undefined;
  for (let defeats = 0; ; defeats++) {
    footing ??= await wallet.inTurn(() => clear(client, wallet));
    const { balance, isRacing }: Footing = footing;
    const spare = rules.spare(balance);
    try {
      return { left: 0n, ...(spare > 0n && { receipt: await wallet.pay(spare, footing) }) };
    } catch (error) {
      if (hasCode(error, "unopened")) return { left: spare };
      // A thief can sign a call-off too.
      const isAnothers = hasCode(error, "cancelled") && !(await outbox.isWithdrawn(balance.next));
      if (!(hasCode(error, "beaten") || isAnothers) || client.leftMs <= 0) throw error;
    }

    // One defeat may be by the owner's other device, which is no reason to sign blind.
    const goesOn: boolean = (isRacing || defeats > 0) && (defeats + 1) % RACE !== 0;
    const winner: Receipt | undefined = goesOn ? await outbox.receipt(balance.next) : undefined;
    const after: Balance | undefined = winner && past(balance, winner);
    footing = after && rules.spare(after) > 0n ? { balance: after, isRacing: true } : undefined;
  }
}

/** Finishes what is pending, and cancels what waits for its payer, who is leaving. */
async function clear(client: Client, { address, outbox, sender }: Moving): Promise<Footing> {
  for (;;) {
    const through = (await client.balance(address)).next + BUSY;
    const { balance, unasked } = await sender.advance(client, { waits: true, through });
    if (unasked) await outbox.withdraw(unasked.sequence);
    if (unasked || laneOf(balance.next) !== laneOf(through) || (await sender.tidy(client))) continue;
    if (balance.next <= through) return { balance, isRacing: false };
    // No two reads will agree, and one read's medians may pair a slot with an older balance.
    const row = await client.row(address, laneOf(through));
    return { balance: { ...balance, ...row, amount: row.credited - row.debited }, isRacing: true };
  }
}

/** Where the account stands once `winner` has the next slot. Only a read can say, if that is part of a run. */
function past(balance: Balance, { inclusion: { transfer, earlier } }: Receipt): Balance | undefined {
  if (earlier.length > 0) return undefined;
  const spent = BigInt(transfer.amount);
  const credited = balance.credited + (transfer.recipient === transfer.sender ? spent : 0n);
  const [debited, paid] = [balance.debited + spent, balance.paid + spent];
  return { ...balance, next: balance.next + 1, credited, debited, paid, amount: credited - debited };
}
