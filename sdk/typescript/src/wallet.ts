// A wallet: one key, its outbox, and a client.
//
// It signs only what has claimed a slot in the outbox, and claims a slot only when a quorum read shows
// that the slot is next and the money is there. An unfunded transfer would stay valid for ever, and
// so hold up the account, yet no validator would keep it for a restored wallet to find.

import { checkRecipient, parseAddress, stakeAddress, type Address } from "./address.ts";
import { hex } from "./bytes.ts";
import type { Client } from "./client.ts";
import { hasCode, LanternError } from "./errors.ts";
import type { Key } from "./key.ts";
import { hasExpired, parseLink, type Link } from "./link.ts";
import { checkAmount, type Stake } from "./network.ts";
import { Outbox, type Store } from "./outbox.ts";
import type { Balance } from "./read.ts";
import type { Receipt } from "./receipt.ts";
import { checkShop } from "./shop.ts";
import { Statement } from "./statement.ts";
import { NO_REFERENCE, signTransfer, transferId, type Transfer } from "./transfer.ts";

/** How many of the latest slots `sync` fetches missing receipts for. */
const RECALL = 20;

export interface Payment extends Link {
  amount: bigint;
  /** Pay even if this wallet has already paid the same recipient, amount and reference. */
  again?: boolean;
  /** Pay even if the wallet cannot tell whether another copy of its key has. This wallet still pays once. */
  notPaidBefore?: boolean;
}

/**
 * One outgoing transfer. It is `beaten` if another wallet with the same key took its slot, and `unproved`
 * if its slot is settled but no gateway has shown the receipt.
 */
export type Sent =
  | { state: "confirmed"; transfer: Transfer; receipt: Receipt }
  | { state: "pending" | "beaten" | "unproved"; transfer: Transfer };

export class Wallet {
  readonly address: Address;
  /** Every payment from or to the account, whichever copy of the key made it. */
  readonly statement: Statement;
  readonly #client: Client;
  readonly #key: Key;
  readonly #outbox: Outbox;
  /** Every slot before this is known to be certified. Undefined until the first read. */
  #next: number | undefined;
  #queue: Promise<unknown> = Promise.resolve();

  /** Wallets with one key must share one store, or else never be used at the same time. */
  constructor(client: Client, key: Key, store: Store) {
    this.address = key.address;
    this.#client = client;
    this.#key = key;
    this.#outbox = new Outbox(store, client.network.id, key.address);
    this.statement = new Statement(client, key.address, store, this.#outbox);
  }

  /**
   * Pays, and returns the verified receipt. With a reference it is safe to call again, even after a
   * crash: the same recipient, amount and reference are paid once. After a restore that takes an indexer.
   */
  async pay(payment: Payment): Promise<Receipt> {
    const recipient = parseAddress(payment.recipient);
    checkRecipient(this.address, recipient);
    const amount = `${checkAmount(payment.amount)}`;
    const reference = payment.reference?.toLowerCase() ?? NO_REFERENCE;
    hex(reference, 16);
    const once = reference !== NO_REFERENCE && !payment.again;
    const same = (it: Transfer) =>
      it.recipient === recipient && it.amount === amount && it.reference === reference;
    const earlier = async (claims: Transfer[]) => {
      const all = await Promise.all(claims.filter((it) => once && same(it)).map((it) => this.#sent(it)));
      return all.find(({ state }) => state !== "beaten")?.transfer;
    };

    return this.#inTurn(async () => {
      for (;;) {
        const started = await earlier(await this.#outbox.claims());
        if (started) return this.#confirm(started);
        if (hasExpired(payment)) throw new LanternError("expired");
        const balance = await this.#catchUp().catch((cause) => {
          throw hasCode(cause, "pending") ? new LanternError("blocked", { cause }) : cause;
        });
        // Catching up takes time, in which this very payment may have turned up.
        if (await earlier(await this.#outbox.claims())) continue;
        const elsewhere =
          once &&
          !payment.notPaidBefore &&
          (await this.#sentElsewhere(balance)).find(({ inclusion }) => same(inclusion.transfer));
        if (elsewhere) return elsewhere;
        await this.#checkFunds(balance, recipient, payment.amount);
        const transfer = { sender: this.address, sequence: balance.next, recipient, amount, reference };
        if (await this.#outbox.claim(transfer)) return this.#confirm(transfer);
      }
    });
  }

  /** Pays a payment link that names its amount. If it names a shop, that shop must have signed it. */
  async payLink(input: string): Promise<Receipt> {
    const link = parseLink(this.#client.network, input);
    const { amount } = link;
    if (amount === undefined)
      throw new LanternError("amount", { message: "This link names no amount. Choose one." });
    await checkShop(this.#client.network, link);
    return this.pay({ ...link, amount });
  }

  /**
   * Raises the account's depth to at least `depth`, for at most `limit`. **The money is gone for good.** This
   * pays only for what is lacking, so it is safe to repeat after any failure.
   */
  async buyDepth(depth: number, limit: bigint): Promise<Stake> {
    // An earlier purchase may be pending, and the read must count it.
    await this.sync();
    const stake = await this.#client.stake(this.address);

    const price = this.#client.network.priceOfDepth(stake, depth);
    if (price === 0n) return stake;
    if (!(price <= limit)) throw new LanternError("depth_costs_more");

    // Every process that makes this purchase at once gives it the same reference, so only one of them pays.
    const reference = stake.depth.toString(16).padStart(32, "0");
    await this.pay({ recipient: stakeAddress(this.address), amount: price, reference });
    return this.#client.stake(this.address);
  }

  /** Finishes every pending transfer, and returns the verified balance. Call it at start. */
  sync(): Promise<Balance> {
    return this.#inTurn(() => this.#catchUp());
  }

  /** The latest outgoing transfers in the outbox, newest first. It needs no network. */
  async history(limit = 100): Promise<Sent[]> {
    const claims = await this.#outbox.claims();
    return Promise.all(
      claims
        .reverse()
        .slice(0, limit)
        .map((transfer) => this.#sent(transfer)),
    );
  }

  /** Finishes what is pending, and returns a balance whose next slot is unclaimed. */
  async #catchUp(): Promise<Balance> {
    for (;;) {
      const balance = await this.#client.balance(this.address);
      if (balance.next !== this.#next) {
        // This wallet is new, or another has used the key. The counters are separate medians, so the
        // balance is sure to include the latest debit only in a read that begins after it.
        await this.#adopt(balance.next);
        this.#next = balance.next;
        continue;
      }
      const claims = await this.#outbox.claims();
      const pending = claims.find(({ sequence }) => sequence === balance.next);
      if (!pending) return balance;
      await this.#finish(pending);
    }
  }

  /** Takes into the outbox what the key has signed elsewhere, so that nothing new can conflict with it. */
  async #adopt(next: number): Promise<void> {
    const locks = await this.#client.locks(this.address);
    for (const transfer of locks.filter(({ sequence }) => sequence >= next))
      await this.#outbox.claim(transfer);
    const latest = Array.from({ length: Math.min(next, RECALL) }, (_, back) => next - 1 - back);
    await Promise.all(latest.map((sequence) => this.#recall(sequence)));
  }

  /**
   * What the account has sent, if the outbox lacks some of it. With indexers to ask, this refuses to go on until it
   * has every slot's receipt, since the one that is missing may be the payment that is about to be repeated.
   */
  async #sentElsewhere({ next }: Balance): Promise<Receipt[]> {
    if (this.#client.indexers.length === 0) return [];
    const sent = async () =>
      (await this.statement.receipts()).filter(({ inclusion }) => inclusion.transfer.sender === this.address);
    const isWhole = async () => {
      const transfers = [
        ...(await this.#outbox.claims()),
        ...(await sent()).map(({ inclusion }) => inclusion.transfer),
      ];
      return (
        new Set(transfers.map(({ sequence }) => sequence).filter((sequence) => sequence < next)).size === next
      );
    };

    if (!(await isWhole())) await this.statement.reconcile();
    if (!(await isWhole())) throw new LanternError("unsure");
    return sent();
  }

  async #recall(sequence: number): Promise<void> {
    if (await this.#outbox.receipt(sequence)) return;
    // The slot is settled, so its receipt is only for the record.
    const receipt = await this.#client.receipt({ sender: this.address, sequence }).catch(() => undefined);
    if (!receipt) return;
    const { sender, recipient, amount, reference } = receipt.inclusion.transfer;
    await this.#outbox.claim({ sender, sequence, recipient, amount, reference });
    await this.#outbox.close(receipt);
  }

  async #checkFunds(balance: Balance, recipient: Address, amount: bigint): Promise<void> {
    const reserve = BigInt(this.#client.network.genesis.parameters.reserve);
    if (amount > balance.amount) throw new LanternError("insufficient_funds");
    if (amount + reserve > balance.amount) {
      const message = `An account must keep ${this.#client.network.formatMoney(reserve)}. Nothing was paid. Pay less, or add funds.`;
      throw new LanternError("insufficient_funds", { message });
    }
    if (amount < reserve && (await this.#client.balance(recipient)).credited === 0n)
      throw new LanternError("unopened");
  }

  /** The receipt for the slot that `transfer` has claimed. Ed25519 gives the same signature each time. */
  async #finish(transfer: Transfer): Promise<Receipt> {
    const kept = await this.#outbox.receipt(transfer.sequence);
    const receipt =
      kept ?? (await this.#client.submit(signTransfer(this.#client.network, this.#key, transfer)));
    if (!kept) await this.#outbox.close(receipt);
    if (this.#next === transfer.sequence) this.#next++;
    return receipt;
  }

  async #confirm(transfer: Transfer): Promise<Receipt> {
    const receipt = await this.#finish(transfer);
    if (transferId(receipt.inclusion.transfer) !== transferId(transfer)) throw new LanternError("beaten");
    return receipt;
  }

  async #sent(transfer: Transfer): Promise<Sent> {
    const receipt = await this.#outbox.receipt(transfer.sequence);
    if (!receipt) return { state: transfer.sequence < (this.#next ?? 0) ? "unproved" : "pending", transfer };
    const won = transferId(receipt.inclusion.transfer) === transferId(transfer);
    return won ? { state: "confirmed", transfer, receipt } : { state: "beaten", transfer };
  }

  /** Safety does not rest on this. It spares concurrent calls from racing each other for every slot. */
  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const result = this.#queue.then(work);
    this.#queue = result.catch(() => {});
    return result;
  }
}
