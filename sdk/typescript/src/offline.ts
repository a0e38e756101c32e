// Choosing a payment's slot with no connection, so that a till can send it.
//
// Credits only grow, and a slot fixes every debit before it. So an old quorum read, and the receipts of the slots since,
// prove the funds as well as a new read would. Only another device's payments can be missed, and one of the two is then beaten.

import type { Address } from "./address.ts";
import type { Decimal } from "./bytes.ts";
import { LanternError } from "./errors.ts";
import { firstOf, laneOf } from "./lane.ts";
import type { Network } from "./network.ts";
import type { Outbox, Store } from "./outbox.ts";
import { MAY_BE_HELD, MAY_PREDATE, mayPredate, Payments } from "./paid.ts";
import type { Balance } from "./read.ts";
import type { Statement } from "./statement.ts";
import { isSame, type Transfer } from "./transfer.ts";
import { turn, type Books, type Turn } from "./turn.ts";
import type { View } from "./view.ts";
import type { Shop } from "./wanted.ts";

const UNREAD =
  "This wallet must see its balance once before it can pay with no connection. Nothing was paid.";
const ONE_AT_A_TIME =
  "This wallet must connect, to learn what became of an earlier payment, before it signs another. Nothing new was paid.";

/** What is kept of a quorum read. */
interface Kept {
  next: number;
  amount: Decimal;
  /** Whether a closed lane may yet pay something. */
  holds: boolean;
  /** The next slot of each closed lane. */
  closed?: number[];
}

type Order = Omit<Transfer, "sequence">;

export class Offline {
  readonly #network: Network;
  readonly #reserve: bigint;
  readonly #store: Store;
  readonly #folder: string;
  readonly #outbox: Outbox;
  readonly #statement: Statement;
  readonly #view: View;
  readonly #payments: Payments;

  constructor(
    network: Network,
    account: Address,
    store: Store,
    outbox: Outbox,
    statement: Statement,
    view: View,
  ) {
    this.#network = network;
    this.#reserve = BigInt(network.genesis.parameters.reserve);
    this.#store = store;
    this.#folder = `${network.id}/${account}/reads`;
    this.#outbox = outbox;
    this.#statement = statement;
    this.#view = view;
    this.#payments = new Payments(outbox, statement, view);
  }

  async keep({ next, amount, held }: Balance): Promise<void> {
    const closed = [...this.#view.closed.values()].map((row) => row.next);
    const kept: Kept = { next, amount: `${amount}`, holds: held > 0n, closed };
    // The latest read has the last name.
    const name = [next, amount, Number(!kept.holds)].map((it) => `${it}`.padStart(20, "0")).join("-");
    if (!(await this.#store.read(this.#folder, name))) await this.#store.create(this.#folder, name, kept);
  }

  /** The transfer that has claimed a slot for `order`, now or earlier. The wallet will not send it unasked. */
  async claim(order: Order, { expires = Infinity, notPaidBefore = false }, shop?: Shop): Promise<Transfer> {
    for (;;) {
      const earlier = await this.#earlier(order);
      if (earlier) return this.#handOver(earlier, shop);
      if (Date.now() >= expires * 1000) throw new LanternError("expired");

      const books = await this.#books(order, shop);
      const step = turn(order, books, notPaidBefore);
      if (step === "made") continue;
      if (step !== "sign") throw refusalAt(step);
      // Only a read could show that the recipient's account is open.
      if (BigInt(order.amount) < this.#reserve) throw new LanternError("unopened");
      const transfer = { ...order, sequence: books.next };
      const till = { unaskedUntil: 0, ...(expires < Infinity && { expires }), ...(shop && { shop }) };
      if (await this.#outbox.claim(transfer, { madeAt: Date.now(), till: { ...till, again: false } }))
        return transfer;
    }
  }

  async #handOver(transfer: Transfer, shop?: Shop): Promise<Transfer> {
    const claim = await this.#outbox.claimAt(transfer.sequence);
    if (!claim || !isSame(claim.transfer, transfer)) return transfer;
    if (shop) await this.#outbox.addShop(claim, shop);
    if (!(await this.#outbox.isHandedOver(claim))) await this.#outbox.handOver(transfer.sequence);
    return transfer;
  }

  async #earlier(order: Order): Promise<Transfer | undefined> {
    const live = await this.#payments.earlier(order);
    if (live?.state === "pending" && (live.unwanted || live.pause === "cancelling" || live.pause === "held"))
      throw new LanternError("blocked", { message: ONE_AT_A_TIME });
    return live?.transfer;
  }

  /** What the last read that was kept, and the receipts since, show. */
  async #books(order: Order, shop?: Shop): Promise<Books> {
    const latest = (await this.#store.list(this.#folder)).sort().at(-1);
    if (!latest) throw new LanternError("unreachable", { message: UNREAD });
    const kept = (await this.#store.read(this.#folder, latest)) as Kept;

    const receipts = await this.#statement.sent();
    let [next, funds] = [kept.next, BigInt(kept.amount)];
    for (; receipts.has(next); next++) funds -= BigInt(receipts.get(next)!.inclusion.transfer.amount);

    const signed = [...(await this.#outbox.claims()), ...(await this.#outbox.known()).all()];
    const hasAllBefore = (end: number) => {
      const first = firstOf(laneOf(end));
      return [...receipts.keys()].filter((it) => first <= it && it < end).length === end - first;
    };
    const { closed = [] } = kept;
    return {
      next,
      spare: funds - this.#reserve,
      isTaken: [...signed.map(({ sequence }) => sequence), ...receipts.keys()].some((it) => it >= next),
      isWhole: closed.length >= laneOf(next) && [...closed, next].every(hasAllBefore),
      mayHide: kept.holds,
      mayPredate: await mayPredate(this.#network, this.#outbox, shop),
      isCalledOff: false,
      // There is nobody to ask. A read is kept only once its contest has been seen to.
      isUndecided: false,
      isAlone: true,
      // This comes last. Another call may just have signed this very order, which bars that slot, or paid it in the slot before.
      isMade: (await this.#earlier(order)) !== undefined,
    };
  }
}

function refusalAt(step: Turn): LanternError {
  if (step === "unfunded") return new LanternError("insufficient_funds");
  if (step === "may_be_held") return new LanternError("unsure", { message: MAY_BE_HELD });
  if (step === "may_predate") return new LanternError("unsure", { message: MAY_PREDATE });
  return step === "recall"
    ? new LanternError("unsure")
    : new LanternError("blocked", { message: ONE_AT_A_TIME });
}
