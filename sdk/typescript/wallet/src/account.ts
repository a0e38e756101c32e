// An unlocked wallet, and what the screens show of it. All of that has been verified in this browser.

import { browserStore } from "../../src/browser.ts";
import {
  hasCode,
  shorten,
  ShortKeys,
  signTransfer,
  transferCode,
  transferId,
  upkeepOf,
  verifyReceipt,
  Wallet,
} from "../../src/index.ts";
import type {
  Balance,
  Client,
  Comparison,
  Hold,
  Key,
  Network,
  Receipt,
  Sent,
  Store,
  Transfer,
} from "../../src/index.ts";
import { withKeys } from "../../src/carried-keys.ts";
import { isDead } from "../../src/paid.ts";
import { sleep } from "../../src/time.ts";
import { isSame } from "../../src/transfer.ts";
import type { Shop } from "../../src/wanted.ts";
import { Closings } from "./closings.ts";
import type { Config } from "./config.ts";
import { explain, Plain } from "./dom.ts";
import { Marks } from "./marks.ts";
import { formerKeys, sealFormer } from "./moving.ts";
import { Payees, shopOf } from "./payees.ts";

/** How often an idle wallet on show reads its balance. */
const IDLE_MS = 10_000;
/** How often it does while someone waits: to be paid, or for a new payment's receipt to reach an indexer. */
const EAGER_MS = 1500;
/** How long such a wait counts. A receipt that has not come by then is not merely late. */
const LATE_MS = 8000;

export type Activity = Sent | { state: "received"; transfer: Transfer; receipt: Receipt; madeAt?: undefined };

export class Account {
  readonly network: Network;
  readonly wallet: Wallet;
  readonly payees: Payees;
  readonly closings: Closings;
  /** The payments whose end the payer has not been shown. One that ends later must not do so in silence, or it is paid again. */
  readonly unseen: Marks;
  /** Those of them whose notice the payer has put away. The wallet still asks before it repeats one. */
  readonly dismissed: Marks;
  /** The payments that the payer has asked to cancel. */
  readonly regretted: Marks;
  readonly faucet?: string;
  readonly explorer?: string;
  balance?: Balance;
  /** Every payment that it knows of, newest first. */
  activity: Activity[] = [];
  /** How those compare with the latest quorum read. */
  comparison?: Comparison;
  /** What is held for contested payments. */
  holds: Hold[] = [];
  /** Whether the last refresh found the account unable to pay. */
  isFrozen = false;
  /** Why the last refresh failed, if it did. */
  trouble = "";
  /** Why an account that this wallet has left could not be swept, if it could not. */
  sweepTrouble = "";
  /** Set by the screen on show. */
  onChange = () => {};
  /** Set by a screen on which someone waits to be paid. */
  isExpecting = () => false;
  readonly #client: Client;
  readonly #key: Key;
  readonly #store: Store;
  /** The dead payments that a read has shown nothing else to have made. The wallet forgets its reads when it is reloaded. */
  readonly #unpaid: Marks;
  /** When the activity last added up, or a receipt last came. */
  #progressed = Date.now();
  #refreshing?: Promise<void>;
  #stale = false;
  /** The payment that the payer has asked it to keep sending. */
  #trying?: { id: string; stop: AbortController; obstacle?: string };
  /** The payment that a call to cancel is under way for. */
  #cancelling?: Transfer;

  private constructor({ client, faucet, explorer }: Config, key: Key, store: Store) {
    this.network = client.network;
    this.wallet = new Wallet(client, key, store);
    this.payees = new Payees(`${client.network.id}/${key.address}/payees`);
    this.unseen = new Marks(`${client.network.id}/${key.address}/unseen`);
    this.dismissed = new Marks(`${client.network.id}/${key.address}/dismissed`);
    this.regretted = new Marks(`${client.network.id}/${key.address}/regretted`);
    this.#unpaid = new Marks(`${client.network.id}/${key.address}/unpaid`);
    this.closings = new Closings(`${client.network.id}/${key.address}/closings`);
    this.faucet = faucet;
    this.explorer = explorer;
    this.#client = client;
    this.#key = key;
    this.#store = store;
  }

  static async open(config: Config, key: Key): Promise<Account> {
    const account = new Account(config, key, await browserStore());
    await account.loadActivity();
    void account.#poll();
    void account.#sweepFormer();
    return account;
  }

  /** Whether the activity lacks something that may well be on its way. */
  get isCatchingUp(): boolean {
    return !this.comparison?.addsUp && Date.now() - this.#progressed < LATE_MS;
  }

  /** Resolves once a refresh that began after this call has ended. Calls made meanwhile share one. */
  refresh(): Promise<void> {
    this.#stale = true;
    this.#refreshing ??= this.#refreshWhileStale();
    return this.#refreshing;
  }

  /** The payments that may yet be made, and for which no money is set aside. */
  get pending(): Activity[] {
    return this.activity.filter((it) => it.state === "pending" && it.pause !== "held");
  }

  isTrying(transfer: Transfer): boolean {
    return this.#trying?.id === transferId(transfer);
  }

  /** Why the payment that it keeps trying is not being sent, if its shop is the reason. */
  get obstacle(): string {
    return this.#trying?.obstacle ?? "";
  }

  /** Learns whether a pending payment's shop still wants it. If that cannot be asked, nothing changes. */
  async askShop(transfer: Transfer, shop: Shop): Promise<void> {
    await this.wallet.askShop(transfer, shop).catch((error) => {
      if (!hasCode(error, "pending")) throw error;
    });
    await this.loadActivity();
  }

  /** Learns from its shop whether a payment that went through came in time. */
  async askAfter({ state, transfer }: Activity): Promise<void> {
    const origin = state === "confirmed" && shopOf(this.payees.book, transfer);
    if (origin && (await this.closings.ask(origin, transfer))) this.onChange();
  }

  /** Sends a payment that timed out until it ends or is given up, on any screen and in a hidden tab too. */
  async keepTrying(transfer: Transfer): Promise<void> {
    const stop = new AbortController();
    const trying = { id: transferId(transfer), stop, obstacle: "" };
    const isWanted = (it: Activity) => it.state === "pending" && !it.unwanted && this.isTrying(it.transfer);
    this.#trying = trying;
    try {
      this.onChange();
      // An outbox of 619b9194 names no shop, but the book of payees does.
      const origin = shopOf(this.payees.book, transfer);
      if (origin) await this.askShop(transfer, { origin });
      while (!stop.signal.aborted && this.pending.some(isWanted)) {
        this.onChange();
        await this.wallet.resend(transfer, stop.signal).catch((error) => {
          trying.obstacle = hasCode(error.cause, "shop_unreachable", "forged") ? error.message : "";
          return sleep(EAGER_MS, stop.signal);
        });
        await this.loadActivity();
      }
    } finally {
      if (this.#trying === trying) this.#trying = undefined;
      void this.refresh();
    }
  }

  /** If the network is out of reach, each refresh goes on with it. */
  async cancel(transfer: Transfer): Promise<void> {
    this.stopTrying();
    this.regretted.add(transfer);
    this.#cancelling = transfer;
    this.onChange();
    try {
      await this.wallet.cancel(transfer);
    } catch (error) {
      if (!hasCode(error, "pending", "contested", "receipt_expired", "unsure")) throw error;
    } finally {
      await this.loadActivity().finally(() => (this.#cancelling = undefined));
      this.onChange();
      void this.refresh();
    }
  }

  isCancelling(transfer: Transfer): boolean {
    return !!this.#cancelling && isSame(this.#cancelling, transfer);
  }

  /** Whether `address` is known to be frozen. A payment fails by itself if the network cannot be asked. */
  isPayeeFrozen(address: string): Promise<boolean> {
    return this.#client
      .timed(this.#client.leftMs / 2)
      .isFrozen(address)
      .catch(() => false);
  }

  /** The short form of `receipt`, for the till that gave these `hints`. */
  async shorten(receipt: Receipt, hints?: string): Promise<string> {
    return shorten(this.#client, receipt, { hints, keys: await ShortKeys.open(this.network, this.#store) });
  }

  /** The same from whichever validators are up, with the keys that this till lacks. */
  async shortenWithKeys(receipt: Receipt, hints?: string): Promise<string> {
    const code = await this.shorten(receipt);
    return hints ? withKeys(this.#client, code, hints) : code;
  }

  /** The code with which a connected till gets `receipt` for itself. That is verified again, so that the store cannot have anything new signed. */
  codeOfPaid(receipt: Receipt): string {
    return transferCode(signTransfer(this.network, this.#key, verifyReceipt(this.network, receipt)));
  }

  /** Stops sending the payment that the payer asked it to keep trying. */
  stopTrying(): void {
    this.#trying?.stop.abort();
  }

  /** Seals this wallet's keys for the one that is to replace it. Returns what stores them. */
  sealFor(next: Key): Promise<() => void> {
    return sealFormer(this.#key, next);
  }

  async #sweepFormer(): Promise<void> {
    const former = (await formerKeys(this.#key)).map((key) => new Wallet(this.#client, key, this.#store));
    for (; former.length > 0; await sleep(IDLE_MS)) {
      const moves = await Promise.allSettled(former.map((it) => it.moveAll(this.wallet.address)));
      const failure = moves.find((it) => it.status === "rejected");
      this.sweepTrouble = failure ? explain(failure.reason) : "";
      if (moves.some((it) => it.status === "fulfilled" && it.value.receipt)) await this.refresh();
      else this.onChange();
    }
  }

  async getTestFunds(): Promise<void> {
    const response = await fetch(this.faucet!, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify({ address: this.wallet.address }),
      signal: AbortSignal.timeout(30_000),
    }).catch(() => undefined);
    if (!response?.ok) throw new Plain("The faucet gave no test funds. Try again in a moment.");
    await this.refresh();
  }

  async #refreshWhileStale(): Promise<void> {
    while (this.#stale) {
      this.#stale = false;
      const known = this.activity.length;
      const wasWhole = this.comparison?.addsUp;
      // The network may take long to fail, and what the outbox says needs none.
      await this.loadActivity();
      this.onChange();
      try {
        this.comparison = await this.wallet.statement.reconcile(() => this.#read());
      } catch (error) {
        this.trouble = explain(error);
      }
      await this.loadActivity();
      if (wasWhole || this.activity.length > known) this.#progressed = Date.now();
      this.onChange();
      const dismissed = this.dismissed.among(this.activity);
      for (const it of this.unseen.among(this.activity)) if (!dismissed.includes(it)) void this.askAfter(it);
    }
    this.#refreshing = undefined;
  }

  /** Shows the balance at once, since fetching a long history can take a while. */
  async #read(): Promise<Balance> {
    try {
      this.balance = await this.wallet.refresh({ forOffline: true });
      this.isFrozen = false;
      this.trouble = "";
    } catch (error) {
      // An account that cannot send still has a balance.
      if (!hasCode(error, "pending", "contested")) throw error;
      this.isFrozen = error.code === "contested";
      // A pending payment has a notice of its own.
      this.trouble = this.isFrozen ? error.message : "";
      this.balance = await this.#client.balance(this.wallet.address);
    }
    await this.loadActivity();
    this.onChange();
    return this.balance;
  }

  async #poll(): Promise<void> {
    document.addEventListener("visibilitychange", () => document.hidden || this.refresh());
    for (let due = 0; ; await sleep(EAGER_MS)) {
      const isUnderWay = this.pending.some((it) => it.state === "pending" && it.pause !== "unasked");
      const isDue = Date.now() >= due || this.isCatchingUp || this.isExpecting();
      if (this.#trying || !(isUnderWay || (isDue && !(document.hidden && this.balance)))) continue;
      await this.refresh();
      // One more turn follows a wait, so that the screen learns that it is over.
      due = this.isCatchingUp ? 0 : Date.now() + IDLE_MS;
    }
  }

  /** Reads the activity from the store. It needs no network. */
  async loadActivity(): Promise<void> {
    const unproved = (await this.wallet.history(Infinity)).filter(({ state }) => state !== "confirmed");
    const dead = unproved.filter(isDead);
    const unpaid = this.#unpaid.among(dead);
    for (const it of dead) {
      if (!unpaid.includes(it)) {
        if (!it.order) this.#unpaid.add(it.transfer);
      } else if (it.order === "unsure") delete it.order;
    }
    const proved = (await this.wallet.statement.receipts())
      // The payment that a call-off cancelled has the row.
      .filter(({ inclusion }) => upkeepOf(inclusion.transfer) !== "call-off")
      .map((receipt): Activity => {
        const { transfer } = receipt.inclusion;
        return {
          state: transfer.sender === this.wallet.address ? "confirmed" : "received",
          transfer,
          receipt,
        };
      });
    // Another tab may have stored a receipt between those two.
    const isProved = ({ transfer }: Activity) => proved.some((it) => isSame(it.transfer, transfer));
    const place = (it: Activity) => (it.state === "pending" ? Number.MAX_SAFE_INTEGER : (issued(it) ?? 0));
    this.activity = [...unproved.filter((it) => !isProved(it)), ...proved]
      // A marker pays nobody, and needs nothing of its payer, unless it is stored with no signature.
      .filter(
        (it) => upkeepOf(it.transfer) !== "marker" || (it.state === "pending" && it.pause === "unasked"),
      )
      .sort((a, b) => place(b) - place(a));
    this.holds = await this.wallet.holds();
    for (const it of this.activity) {
      if (it.state !== "pending") continue;
      this.unseen.add(it.transfer);
      if (it.unwanted === "cancelled") this.closings.noteCancelled(it.transfer);
    }
  }
}

/** When its batch was issued, by the gateway's clock, or else when this wallet made it. */
export function issued(activity: Activity): number | undefined {
  return "receipt" in activity ? activity.receipt.certificate.header.issued : activity.madeAt;
}
