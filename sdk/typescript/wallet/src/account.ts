// An unlocked wallet, and what the screens show of it. All of that has been verified in this browser.

import { browserStore } from "../../src/browser.ts";
import { hasCode, transferId, Wallet } from "../../src/index.ts";
import type { Balance, Client, Key, Network, Receipt, Sent, Store, Transfer } from "../../src/index.ts";
import { sleep } from "../../src/time.ts";
import type { Config } from "./config.ts";
import { explain, Plain } from "./dom.ts";

const REFRESH_MS = 10_000;
const HISTORY = 50;

export type Activity = Sent | { state: "received"; transfer: Transfer; receipt: Receipt };

/** What a quorum read counts, and this wallet has no receipts for. */
export interface Unlisted {
  sent: bigint;
  received: bigint;
}

export class Account {
  readonly network: Network;
  readonly wallet: Wallet;
  readonly faucet?: string;
  balance?: Balance;
  /** The latest payments, newest first. */
  activity: Activity[] = [];
  /** Whether the wallet holds older payments than those. */
  hasOlder = false;
  unlisted: Unlisted = { sent: 0n, received: 0n };
  /** Why the last refresh failed, if it did. */
  trouble = "";
  /** Set by the screen on show. */
  onChange = () => {};
  readonly #client: Client;
  readonly #store: Store;
  readonly #received: string;
  readonly #receipts = new Map<string, Receipt>();
  #refreshing?: Promise<void>;
  #stale = false;

  private constructor({ client, faucet }: Config, key: Key, store: Store) {
    this.network = client.network;
    this.wallet = new Wallet(client, key, store);
    this.faucet = faucet;
    this.#client = client;
    this.#store = store;
    this.#received = `${client.network.id}/${key.address}/received`;
  }

  static async open(config: Config, key: Key): Promise<Account> {
    const account = new Account(config, key, await browserStore());
    await account.#loadActivity();
    void account.#poll();
    void account.#follow();
    return account;
  }

  /** Resolves once a refresh that began after this call has ended. Calls made meanwhile share one. */
  refresh(): Promise<void> {
    this.#stale = true;
    return (this.#refreshing ??= this.#refreshWhileStale());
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
      try {
        [this.balance, this.trouble] = [await this.wallet.sync(), ""];
      } catch (error) {
        this.trouble = explain(error);
        // An account that cannot send still has a balance.
        if (hasCode(error, "pending", "contested")) {
          this.balance = await this.#client.balance(this.wallet.address).catch(() => this.balance);
        }
      }
      await this.#loadActivity();
    }
    this.#refreshing = undefined;
  }

  async #poll(): Promise<void> {
    for (; ; await sleep(REFRESH_MS)) {
      if (!document.hidden || !this.balance) await this.refresh();
    }
  }

  async #follow(): Promise<void> {
    const cursor = localStorage.getItem(this.#received) ?? "oldest";
    for await (const event of this.#client.subscribe(this.wallet.address, { cursor })) {
      for (const receipt of event.receipts) {
        await this.#store.create(this.#received, transferId(receipt.inclusion.transfer), receipt);
      }
      localStorage.setItem(this.#received, event.cursor);
      if (event.receipts.length > 0) void this.refresh();
    }
  }

  async #loadActivity(): Promise<void> {
    for (const id of await this.#store.list(this.#received)) {
      if (!this.#receipts.has(id))
        this.#receipts.set(id, (await this.#store.read(this.#received, id)) as Receipt);
    }
    const received = [...this.#receipts.values()].map((receipt): Activity => ({
      state: "received",
      transfer: receipt.inclusion.transfer,
      receipt,
    }));
    const rank = (it: Activity) => issued(it) ?? (it.state === "pending" ? Number.MAX_VALUE : 0);
    const all = [...(await this.wallet.history(Infinity)), ...received];
    this.activity = all.sort((a, b) => rank(b) - rank(a)).slice(0, HISTORY);
    this.hasOlder = all.length > HISTORY;
    if (this.balance) {
      this.unlisted = {
        sent: beyond(this.balance.debited, all, "confirmed"),
        received: beyond(this.balance.credited, all, "received"),
      };
    }
    this.onChange();
  }
}

/** How much of a read's `counter` the payments in `state` leave unexplained. Some may be newer than the read. */
function beyond(counter: bigint, all: Activity[], state: Activity["state"]): bigint {
  const proved = all.filter((activity) => activity.state === state);
  const total = proved.reduce((sum, { transfer }) => sum + BigInt(transfer.amount), 0n);
  return counter > total ? counter - total : 0n;
}

/** When its batch was issued, by the gateway's clock. */
export function issued(activity: Activity): number | undefined {
  return "receipt" in activity ? activity.receipt.certificate.header.issued : undefined;
}
