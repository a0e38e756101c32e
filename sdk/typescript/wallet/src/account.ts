// An unlocked wallet, and what the screens show of it. All of that has been verified in this browser.

import { browserStore } from "../../src/browser.ts";
import { hasCode, Wallet } from "../../src/index.ts";
import type {
  Balance,
  Client,
  Comparison,
  Key,
  Network,
  Receipt,
  Sent,
  Store,
  Transfer,
} from "../../src/index.ts";
import { sleep } from "../../src/time.ts";
import type { Config } from "./config.ts";
import { explain, Plain } from "./dom.ts";
import { Payees } from "./payees.ts";

/** How often an idle wallet on show reads its balance. */
const IDLE_MS = 10_000;
/** How often it does while someone waits: to be paid, or for a new payment's receipt to reach an indexer. */
const EAGER_MS = 1500;
/** How long such a wait counts. A receipt that has not come by then is not merely late. */
const LATE_MS = 8000;

export type Activity = Sent | { state: "received"; transfer: Transfer; receipt: Receipt };

export class Account {
  readonly network: Network;
  readonly wallet: Wallet;
  readonly payees: Payees;
  readonly faucet?: string;
  readonly explorer?: string;
  balance?: Balance;
  /** Every payment that it knows of, newest first. */
  activity: Activity[] = [];
  /** How those compare with the latest quorum read. */
  comparison?: Comparison;
  /** Why the last refresh failed, if it did. */
  trouble = "";
  /** Set by the screen on show. */
  onChange = () => {};
  /** Set by a screen on which someone waits to be paid. */
  isExpecting = () => false;
  readonly #client: Client;
  /** When the activity last added up, or a receipt last came. */
  #progressed = Date.now();
  #refreshing?: Promise<void>;
  #stale = false;

  private constructor({ client, faucet, explorer }: Config, key: Key, store: Store) {
    this.network = client.network;
    this.wallet = new Wallet(client, key, store);
    this.payees = new Payees(`${client.network.id}/${key.address}/payees`);
    this.faucet = faucet;
    this.explorer = explorer;
    this.#client = client;
  }

  static async open(config: Config, key: Key): Promise<Account> {
    const account = new Account(config, key, await browserStore());
    await account.#loadActivity();
    void account.#poll();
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
      try {
        this.comparison = await this.wallet.statement.reconcile(() => this.#read());
      } catch (error) {
        this.trouble = explain(error);
      }
      await this.#loadActivity();
      if (wasWhole || this.activity.length > known) this.#progressed = Date.now();
      this.onChange();
    }
    this.#refreshing = undefined;
  }

  /** Shows the balance at once, since fetching a long history can take a while. */
  async #read(): Promise<Balance> {
    try {
      this.balance = await this.wallet.sync();
      this.trouble = "";
    } catch (error) {
      // An account that cannot send still has a balance.
      if (!hasCode(error, "pending", "contested")) throw error;
      this.trouble = explain(error);
      this.balance = await this.#client.balance(this.wallet.address);
    }
    this.onChange();
    return this.balance;
  }

  async #poll(): Promise<void> {
    document.addEventListener("visibilitychange", () => document.hidden || this.refresh());
    for (let due = 0; ; await sleep(EAGER_MS)) {
      const isDue = Date.now() >= due || this.isCatchingUp || this.isExpecting();
      if (!isDue || (document.hidden && this.balance)) continue;
      await this.refresh();
      // One more turn follows a wait, so that the screen learns that it is over.
      due = this.isCatchingUp ? 0 : Date.now() + IDLE_MS;
    }
  }

  async #loadActivity(): Promise<void> {
    const proved = (await this.wallet.statement.receipts()).map((receipt): Activity => {
      const { transfer } = receipt.inclusion;
      return { state: transfer.sender === this.wallet.address ? "confirmed" : "received", transfer, receipt };
    });
    const unproved = (await this.wallet.history(Infinity)).filter(({ state }) => state !== "confirmed");
    const pending = unproved.filter(({ state }) => state === "pending");
    this.activity = [...pending, ...proved, ...unproved.filter(({ state }) => state !== "pending")];
  }
}

/** When its batch was issued, by the gateway's clock. */
export function issued(activity: Activity): number | undefined {
  return "receipt" in activity ? activity.receipt.certificate.header.issued : undefined;
}
