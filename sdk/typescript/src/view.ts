// What a wallet knows of its account: the latest quorum read, the closed lanes, and what became of each transfer.

import type { Address } from "./address.ts";
import { balanceAfter, isOwn, lastIfAlone } from "./alone.ts";
import type { Client } from "./client.ts";
import { firstOf, laneOf, upkeepOf, type Row } from "./lane.ts";
import type { Claim, Outbox } from "./outbox.ts";
import type { Balance } from "./read.ts";
import type { Receipt } from "./receipt.ts";
import { Known, PATIENCE_MS, sending, type Rules } from "./rules.ts";
import type { Unwanted } from "./shop.ts";
import type { Signatures } from "./signatures.ts";
import type { Statement } from "./statement.ts";
import { isSame, type SignedTransfer, type Transfer } from "./transfer.ts";

/** How many missing receipts one call asks gateways for. The latest come first. */
const RECALL = 20;

/**
 * Why a pending payment is not being sent:
 * - `held`: its key signed a rival, and the account has gone on without the money. It may still be paid, or never.
 * - `unasked`: it waits for its payer to send it again, or cancel it. If it is `unwanted`, it can only be cancelled.
 * - `cancelling`: its payer has cancelled it. It is not sent again, but a validator that has locked it may still have it paid.
 */
export type Pause = "held" | "unasked" | "cancelling";

export interface Waiting {
  pause?: Pause;
  /** Why the wallet will never send it again. */
  unwanted?: Unwanted;
  /** Whether its code was made for a till, which may have sent it. */
  isHandedOver?: true;
}

/**
 * One outgoing transfer. It is `beaten` if another wallet with the same key took its slot or closed its lane, `cancelled` if
 * a receipt proves that it was called off, and `unproved` if its slot is settled but no gateway has shown the receipt.
 * `order` is set if another transfer has paid the same order, or may have.
 */
export type Sent = { transfer: Transfer; madeAt?: number } & (
  | { state: "confirmed"; receipt: Receipt }
  | ({ state: "pending" } & Waiting)
  | { state: "beaten" | "cancelled"; order?: "paid" | "unsure" }
  | { state: "unproved" }
);

/** What the `receipt` of its slot says of `transfer`. */
export function outcome(transfer: Transfer, receipt: Receipt): Sent {
  const winner = receipt.inclusion.transfer;
  if (isSame(winner, transfer)) return { state: "confirmed", transfer, receipt };
  return { state: upkeepOf(winner) === "call-off" ? "cancelled" : "beaten", transfer };
}

export class View {
  /** The highest lane's next slot, once the gateways have been asked what is locked from there on, or the wallet is alone. */
  next: number | undefined;
  /** The highest row, as last read. */
  top: Row | undefined;
  /** The rows below the highest, by lane. */
  readonly closed = new Map<number, Row>();
  /** The slot from which the gateways were last asked for locks. Each look makes a new object. */
  looked: { from: number } | undefined;
  readonly #address: Address;
  readonly #rules: Rules;
  readonly #outbox: Outbox;
  readonly #statement: Statement;
  readonly #signatures: Signatures;
  /** What the closed lanes held when they were read. Whatever settles in one lowers it. */
  #held = 0n;
  /** A read that was made for a payment that is yet to be asked for, and when it ended. */
  #ahead?: { balance: Balance; at: number };

  constructor(address: Address, rules: Rules, outbox: Outbox, statement: Statement, signatures: Signatures) {
    this.#signatures = signatures;
    this.#address = address;
    this.#rules = rules;
    this.#outbox = outbox;
    this.#statement = statement;
  }

  /**
   * A quorum read. If the key has been used elsewhere, or may be contested, it first takes in what was signed there.
   * It does not wait for a busy account to rest once that is past the slot `through`, and only `next` is then exact.
   * If an earlier read covers all that the caller `spends`, a quiet read may do, which leaves out later credits.
   */
  async read(client: Client, through = Infinity, spends?: bigint): Promise<Balance> {
    const last = this.next === undefined && (await lastIfAlone(this.#outbox));
    if (last) this.next ??= last.transfer.sequence + 1;
    for (let kept = spends === undefined ? undefined : await this.#kept(spends); ; kept = undefined) {
      const balance = await (kept
        ? client.balanceExpecting(this.#address, kept)
        : client.balance(this.#address));
      this.#ahead = undefined;
      const { next, held } = balance;
      this.top = balance;
      await this.#heedCopies(client, next);
      if (next === this.next && held === this.#held && this.closed.size === laneOf(next)) {
        if (balance.undecided) await this.look(client, next);
        return balance;
      }

      const latest = [...backwards([{ next }])].map((it) => this.#recall(client.timed(client.lookMs), it));
      await Promise.all([this.look(client, next), this.#readClosed(client, laneOf(next)), ...latest]);
      this.#held = held;
      if (next === this.next) return balance;
      // The counters are separate medians, so the balance is sure to include the latest debit only in a later read.
      this.next = next;
      if (next > through) return balance;
    }
  }

  async readAhead(client: Client): Promise<void> {
    const { next } = this;
    const balance = await client.balance(this.#address);
    // Only a read that began after a slot had settled is sure to count its debit.
    this.#ahead = balance.next === next ? { balance, at: Date.now() } : undefined;
  }

  /**
   * That read, if it can stand for a new one before paying `amount`: it has only just ended, and shows nothing to see to.
   * It serves no order, which a lane that has closed since could pay again.
   * The time of day is used, since the steady clock stops while a device sleeps.
   */
  async takeAhead(amount: bigint): Promise<Balance | undefined> {
    const ahead = this.#ahead;
    this.#ahead = undefined;
    if (!ahead || Math.abs(Date.now() - ahead.at) > PATIENCE_MS) return undefined;
    const { balance } = ahead;
    const isQuiet =
      balance.next === this.next &&
      !balance.undecided &&
      balance.held + this.#held === 0n &&
      this.closed.size === laneOf(balance.next) &&
      amount <= this.#rules.spare(balance) &&
      !(await this.#outbox.claimAt(balance.next)) &&
      (await this.#outbox.known()).all().every(({ sequence }) => sequence < balance.next);
    if (!isQuiet) return undefined;
    this.top = balance;
    return balance;
  }

  /** What an earlier read proves, if that and a gateway's glance can stand for a new one before paying `amount`. */
  async glance(client: Client, amount: bigint): Promise<Balance | undefined> {
    const balance = await this.#kept(amount);
    if (!balance) return undefined;
    await this.#heedCopies(client, balance.next);
    if ((await client.glance(this.#address)) !== balance.next) return undefined;
    [this.next, this.top] = [balance.next, balance];
    return balance;
  }

  /** What a read would show if no other copy of the key has signed, provided that this is enough to pay `amount` on. */
  async #kept(amount: bigint): Promise<Balance | undefined> {
    const last = await lastIfAlone(this.#outbox);
    const balance = last && balanceAfter(last);
    const isQuiet =
      balance &&
      (this.next ?? balance.next) === balance.next &&
      this.#held === 0n &&
      this.closed.size === laneOf(balance.next) &&
      amount <= this.#rules.spare(balance);
    return isQuiet ? balance : undefined;
  }

  /** Asks every gateway what the key has signed, from the slot `from` on and in closed lanes. */
  async look(client: Client, from: number): Promise<void> {
    // The next call may not be shown them, so running out of time must not make it forget them.
    await client.locks(this.#address, from, (_, locks) => this.learn(locks));
    this.looked = { from };
  }

  /** What is known, less any open transfer that the key is not proved to have signed. The network shows again what it holds. */
  async sendable(): Promise<Known> {
    const sendable = new Known();
    for (const transfer of (await this.#outbox.known()).all())
      if (this.#hasSettled(transfer.sequence) || (await this.#signatures.isGenuine(transfer)))
        sendable.add(transfer);
    return sendable;
  }

  /** Whether anything is signed that must settle before a new payment takes the next slot of `top`. */
  async isTaken(top: Row): Promise<boolean> {
    if (await this.#outbox.claimAt(top.next)) return true;
    const known = await this.sendable();
    return this.#rules.claims(top, known).length > 0 || this.#rules.step(top, known).kind !== "pay";
  }

  /** Whether this store made the transfer that took the slot before `next`, if there is one. */
  async hasMadeLast(next: number): Promise<boolean> {
    return next === 0 || (await isOwn(this.#outbox, next - 1));
  }

  /** Takes what the network has shown into the outbox, so that no new payment can conflict with it. */
  async learn(shown: SignedTransfer[]): Promise<void> {
    await this.#outbox.learn(shown);
    for (const { transfer } of shown)
      if (!upkeepOf(transfer) && !(await this.#outbox.claimAt(transfer.sequence)))
        await this.#outbox.claim(transfer);
  }

  /** What became of each of `transfers`. It needs no network. */
  async states(transfers: Transfer[]): Promise<Sent[]> {
    if (transfers.length === 0) return [];
    // An indexer's page may have shown a receipt that no gateway did.
    const receipts = await this.#statement.sent();
    const state = async (transfer: Transfer, claim?: Claim): Promise<Sent> => {
      const { sequence } = transfer;
      const receipt = receipts.get(sequence);
      if (receipt) return outcome(transfer, receipt);

      const row = this.closed.get(laneOf(sequence));
      const standing = row && this.#rules.standing(transfer, row, true);
      if (standing === "void" || (!row && claim && (await this.#outbox.isVoid(sequence))))
        return { state: "beaten", transfer };
      if (standing === "held") return { state: "pending", transfer, pause: "held" };
      if (
        standing === "settled" ||
        (laneOf(sequence) === laneOf(this.next ?? 0) && sequence < (this.next ?? 0))
      )
        return { state: "unproved", transfer };
      return { state: "pending", transfer, ...(claim && (await this.waiting(claim))) };
    };
    return Promise.all(
      transfers.map(async (transfer) => {
        const claim = await this.#outbox.claimAt(transfer.sequence);
        const own = claim && isSame(claim.transfer, transfer) ? claim : undefined;
        return { ...(await state(transfer, own)), ...(own?.madeAt && { madeAt: own.madeAt }) };
      }),
    );
  }

  /** Why `claim` may not simply be sent. */
  async waiting(claim: Claim): Promise<Waiting> {
    const { sequence } = claim.transfer;
    if (await this.#outbox.isWithdrawn(sequence)) return { pause: "cancelling" };
    const verdict = claim.till ? sending(claim.till, Date.now() / 1000) : "send";
    const unwanted = (await this.#outbox.whyGivenUp(sequence)) ?? (verdict === "call_off" && "expired");
    const isHandedOver = await this.#outbox.isHandedOver(claim);
    const isLive =
      !unwanted && !isHandedOver && verdict === "send" && !(await this.#outbox.hasLapsed(sequence));
    if (isLive && (await this.#signatures.isGenuine(claim.transfer))) return {};
    return { pause: "unasked", ...(unwanted && { unwanted }), ...(isHandedOver && { isHandedOver }) };
  }

  /** Whether its payer or its shop has given `claim` up, so that it is never to be sent. */
  async isGivenUp(claim: Claim): Promise<boolean> {
    const { pause, unwanted } = await this.waiting(claim);
    return pause === "cancelling" || unwanted !== undefined;
  }

  /** Whether `transfer` is a claim that has been given up. */
  async isBarred(transfer: Transfer): Promise<boolean> {
    const claim = await this.#outbox.claimAt(transfer.sequence);
    return claim !== undefined && isSame(claim.transfer, transfer) && this.isGivenUp(claim);
  }

  /** Whether every lane has been read since the slot `sequence` ended. Until then, anything may have followed it. */
  hasReadPast(sequence: number): boolean {
    return this.top !== undefined && this.top.next > sequence && this.closed.size >= laneOf(this.top.next);
  }

  /** Whether a closed lane, from that of the slot `from` on, may yet pay an order of `amount` for another copy of the key. */
  mayHide(amount: bigint, from = 0): boolean {
    return [...this.closed].some(([lane, row]) => lane >= laneOf(from) && this.#rules.mayHide(row, amount));
  }

  /**
   * Fetches the receipts that it lacks, and says whether it has every settled slot's, `from` that one on. A missing one may be
   * the payment that is about to be repeated. A claim shows nothing: another copy of the key may have won its slot.
   */
  async recallAll(client: Client, balance: Balance, from = 0): Promise<boolean> {
    const lacking = () => this.lacking(balance, from);
    if ((await lacking()).length === 0) return true;
    // Each step leaves some of the time for the next, and for the payment.
    if (client.indexers.length > 0)
      await this.#statement.fetchSent(client.timed(client.leftMs * 0.75), balance);
    const brief = client.timed(client.leftMs / 2);
    await Promise.all((await lacking()).map((sequence) => this.#recall(brief, sequence)));
    return (await lacking()).length === 0;
  }

  /** The latest few settled slots that have no receipt here, up to the `top` row and `from` that one on. */
  async lacking(top: Row | undefined, from: number): Promise<number[]> {
    const rows = [...(top ? [top] : []), ...[...this.closed.values()].sort((a, b) => b.next - a.next)];
    return [...backwards(rows, await this.#statement.sent())].filter((sequence) => sequence >= from);
  }

  /** Tells `client` if another copy of the key took the slot before `next`, or was seen earlier. */
  async #heedCopies(client: Client, next: number): Promise<void> {
    if (next === 0) return;
    if (!(await this.#outbox.hasCopy())) {
      const claim = await this.#outbox.claimAt(next - 1);
      const winner = (await this.#outbox.receipt(next - 1))?.inclusion.transfer;
      const isOurs = claim && (claim.madeAt || claim.till);
      if (isOurs && (!winner || upkeepOf(winner) || isSame(winner, claim.transfer))) return;
      // A full disk must not hide the balance.
      await this.#outbox.noteCopy().catch(() => {});
    }
    client.noteCopy(this.#address);
  }

  #hasSettled(sequence: number): boolean {
    const row = this.closed.get(laneOf(sequence)) ?? this.top;
    return row !== undefined && laneOf(row.next) === laneOf(sequence) && sequence < row.next;
  }

  async #readClosed(client: Client, highest: number): Promise<void> {
    for (let lane = 0; lane < highest; lane++) {
      const row = this.closed.get(lane);
      // A lane that has been used, and has only its reserve, never changes again.
      if (row && row.next > firstOf(lane) && this.#rules.spare(row) === 0n) continue;
      this.closed.set(lane, await client.row(this.#address, lane));
    }
    if (highest === 0) return;

    // Only a receipt says which of the held payments won.
    const receipts = await this.#statement.sent();
    const isDecided = ({ sequence }: Transfer) =>
      !receipts.has(sequence) && sequence < (this.closed.get(laneOf(sequence))?.next ?? 0);
    const decided = (await this.#outbox.claims()).filter(isDecided).slice(-RECALL);
    await Promise.all(decided.map(({ sequence }) => this.#recall(client.timed(client.lookMs), sequence)));

    for (const transfer of await this.#outbox.claims()) {
      const row = this.closed.get(laneOf(transfer.sequence));
      // A full disk must not hide the balance, and the next read shows the same.
      if (row && this.#rules.standing(transfer, row, true) === "void")
        await this.#outbox.makeVoid(transfer.sequence).catch(() => {});
    }
  }

  async #recall(client: Client, sequence: number): Promise<void> {
    if (await this.#outbox.receipt(sequence)) return;
    const receipt = await client.receipt({ sender: this.#address, sequence }).catch(() => undefined);
    if (!receipt) return;
    const { transfer } = receipt.inclusion;
    if (!upkeepOf(transfer)) await this.#outbox.claim(transfer);
    await this.#outbox.close(receipt);
  }
}

/** The latest few settled slots of `rows` that are not `held`. */
function* backwards(rows: Pick<Row, "next">[], held?: ReadonlyMap<number, unknown>): Generator<number> {
  let count = 0;
  for (const { next } of rows)
    for (let sequence = next - 1; sequence >= firstOf(laneOf(next)) && count < RECALL; sequence--) {
      if (held?.has(sequence)) continue;
      count++;
      yield sequence;
    }
}
