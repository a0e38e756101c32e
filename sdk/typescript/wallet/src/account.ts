// An unlocked wallet, and what the screens show of it. All of that has been verified in this browser.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { browserStore } from "../../src/browser.ts";
import { hasCode, transferId, Wallet } from "../../src/index.ts";
import type { Balance, Client, Key, Network, Receipt, Sent, Store, Transfer } from "../../src/index.ts";
import { receiptsOf, type Bundle } from "../../src/receipt.ts";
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
  /** The names of the stored bundles that have been read into `#receipts`. */
  readonly #bundles = new Set<string>();
  readonly #receipts = new Map<string, Receipt>();
  #refreshing?: Promise<void>;
  #stale = false;

  private constructor({ client, faucet }: Config, key: Key, store: Store) {
    this.network = client.network;
    this.wallet = new Wallet(client, key, store);
    this.faucet = faucet;
    this.#client = client;
    this.#store = store;
    this.#received = `${client.network.id}/${key.address}/bundles`;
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
      for (const bundle of event.bundles) await this.#keep(bundle);
      localStorage.setItem(this.#received, event.cursor);
      if (event.receipts.length > 0) void this.refresh();
    }
  }

  /** Stores a bundle whole, if it holds a new payment. It is named by its payments, so that tabs store it once. */
  async #keep(bundle: Bundle): Promise<void> {
    const ids = bundle.inclusions.map(({ transfer }) => transferId(transfer));
    if (ids.every((id) => this.#receipts.has(id))) return;

    const name = bytesToHex(sha256(utf8ToBytes(ids.join())));
    await this.#store.create(this.#received, name, bundle);
    this.#index(name, bundle);
  }

  #index(name: string, bundle: Bundle): void {
    this.#bundles.add(name);
    for (const receipt of receiptsOf(bundle))
      this.#receipts.set(transferId(receipt.inclusion.transfer), receipt);
  }

  async #loadActivity(): Promise<void> {
    for (const name of await this.#store.list(this.#received)) {
      if (!this.#bundles.has(name))
        this.#index(name, (await this.#store.read(this.#received, name)) as Bundle);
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
