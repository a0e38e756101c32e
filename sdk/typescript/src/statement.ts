// Every payment from or to one account, and the proof that none is missing.
//
// Each payment has a verified receipt, so no source can add one. A quorum read that begins afterwards counts them
// all. So if their sums equal its counters, nothing was left out. If not, the statement asks its sources for more:
// indexers, or else a gateway's feed, where it keeps a place only for as long as it lacks something.

import { bytesToHex } from "@noble/hashes/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Address } from "./address.ts";
import { text, type Hex } from "./bytes.ts";
import type { Client } from "./client.ts";
import type { Indexer } from "./history.ts";
import type { Outbox, Store } from "./outbox.ts";
import type { Balance } from "./read.ts";
import { bundleWithoutPadding, receiptsOf, type Bundle, type Receipt } from "./receipt.ts";
import { transferId } from "./transfer.ts";

/** How long one source is read before the sums are compared again. A liar could send pages for ever. */
const TURN_MS = 5000;
/** The source's name for a gateway's feed, whose cursors every gateway understands. */
const FEED = "feed";

/** How a statement compares with a quorum read. */
export interface Comparison {
  balance: Balance;
  /** Whether the receipts and the opening balance are exactly what the read counts, and it left nothing undecided. */
  addsUp: boolean;
  /** What the read counts, and the statement has no receipts for. */
  unlisted: { sent: bigint; received: bigint };
}

/** What is stored of one answer. Bundles stay whole, since each receipt alone would repeat all of its run. */
interface Stored {
  source: string;
  cursor: string;
  /** How many payments were known with this page. The greatest marks a source's latest cursor. */
  known: number;
  bundles: Bundle[];
}

export class Statement {
  /** What the genesis gave the account, as far as an indexer has proved it. */
  opening = 0n;
  readonly #client: Client;
  readonly #account: Address;
  readonly #store: Store;
  readonly #outbox: Outbox;
  readonly #folder: string;
  readonly #loaded = new Set<string>();
  readonly #receipts = new Map<Hex, Receipt>();
  readonly #places = new Map<string, Pick<Stored, "cursor" | "known">>();
  /** What had been credited when the feed was last asked. Asking again is no use until that changes. */
  #feedAskedAt?: bigint;

  /** A `Wallet` makes its own. */
  constructor(client: Client, account: Address, store: Store, outbox: Outbox) {
    this.#client = client;
    this.#account = account;
    this.#store = store;
    this.#outbox = outbox;
    this.#folder = `${client.network.id}/${account}/statement`;
  }

  /** The receipts that it holds, newest first. It needs no network. */
  async receipts(): Promise<Receipt[]> {
    await this.#load();
    const issued = (receipt: Receipt) => receipt.certificate.header.issued;
    const sequence = (receipt: Receipt) => receipt.inclusion.transfer.sequence;
    return [...this.#receipts.values()].sort((a, b) => issued(b) - issued(a) || sequence(b) - sequence(a));
  }

  /**
   * Fetches what it lacks, and compares itself with a quorum read. A payment that is a few seconds old may not have
   * reached an indexer yet, so call this again if it does not add up. `read` must begin a new read each time.
   */
  async reconcile(read = () => this.#client.balance(this.#account)): Promise<Comparison> {
    let comparison = await this.#compare(read);
    let isServed = false;

    // An indexer that leaves a payment out still answers, so each is asked until the sums agree.
    for (const indexer of this.#client.indexers) {
      if (comparison.addsUp) break;
      const before = this.#progress();
      isServed = await this.#pull(indexer, comparison).then(
        () => true,
        () => isServed,
      );
      if (this.#progress() > before) comparison = await this.#compare(read);
    }

    const { balance, unlisted } = comparison;
    if (isServed || unlisted.received === 0n || this.#feedAskedAt === balance.credited) return comparison;
    this.#feedAskedAt = balance.credited;
    await this.#collect(balance.credited);
    return this.#compare(read);
  }

  async #compare(read: () => Promise<Balance>): Promise<Comparison> {
    // Added up first: a payment that is newer than the read could stand in for a missing one of its size.
    await this.#load();
    const { sent, received } = this.#totals();
    let balance = await read();
    if (balance.undecided && (await this.#deliverUndecided())) balance = await read();

    const lacking = (counter: bigint, listed: bigint) => (counter > listed ? counter - listed : 0n);
    return {
      balance,
      // A receipt that an undecided read left out could stand in for a missing one of its size.
      addsUp: !balance.undecided && sent === balance.debited && received === balance.credited,
      unlisted: { sent: lacking(balance.debited, sent), received: lacking(balance.credited, received) },
    };
  }

  /** Has the validators settle the undecided payments that it holds receipts for. Says whether there were any. */
  async #deliverUndecided(): Promise<boolean> {
    const deadline = Date.now() + TURN_MS;
    let hasDelivered = false;
    try {
      for await (const { transfer: signed } of this.#client.undecided(this.#account)) {
        // Anyone can make the list long.
        if (Date.now() > deadline) break;
        const receipt = this.#receipts.get(transferId(signed.transfer));
        if (!receipt) continue;
        await this.#client.deliver(receipt);
        hasDelivered = true;
      }
    } catch {
      // The read stays undecided, which the comparison says.
    }
    return hasDelivered;
  }

  #totals() {
    const totals = { sent: 0n, received: this.opening };
    for (const { inclusion } of this.#receipts.values()) {
      const { sender, recipient, amount } = inclusion.transfer;
      if (sender === this.#account) totals.sent += BigInt(amount);
      if (recipient === this.#account) totals.received += BigInt(amount);
    }
    return totals;
  }

  /** Grows whenever the statement learns anything. */
  #progress(): bigint {
    return this.opening + BigInt(this.#receipts.size);
  }

  async #pull(indexer: Indexer, { balance }: Comparison): Promise<void> {
    const deadline = Date.now() + TURN_MS;
    for (let more = true; more && Date.now() < deadline;) {
      const cursor = this.#places.get(indexer.url)?.cursor;
      const page = await indexer.page({ account: this.#account, order: "oldest", cursor });
      await this.#keep(indexer.url, page);
      more = page.more;
    }

    if (this.opening === 0n && this.#totals().received < balance.credited)
      this.opening = await indexer.opening(this.#account);
  }

  async #collect(credited: bigint): Promise<void> {
    const cursor = this.#places.get(FEED)?.cursor ?? "oldest";
    const signal = AbortSignal.timeout(TURN_MS);
    for await (const event of this.#client.subscribe(this.#account, { cursor, signal, isDoubted: true })) {
      await this.#keep(FEED, event);
      if (this.#totals().received >= credited) return;
    }
  }

  /** Stores the bundles that hold a new payment. They are named by their payments, so that tabs store them once. */
  async #keep(source: string, page: { cursor: string; bundles: Bundle[] }): Promise<void> {
    const idsIn = ({ inclusions }: Bundle) => inclusions.map(({ transfer }) => transferId(transfer));
    const isNew = (bundle: Bundle) => idsIn(bundle).some((id) => !this.#receipts.has(id));
    const bundles = page.bundles.filter(isNew).map(bundleWithoutPadding);
    const ids = bundles.flatMap(idsIn);
    const known = this.#receipts.size + new Set(ids.filter((id) => !this.#receipts.has(id))).size;

    const stored: Stored = { source, cursor: page.cursor, known, bundles };
    if (bundles.length > 0) {
      await this.#store.create(this.#folder, bytesToHex(sha256(text(ids.join()))), stored);
      this.#add(bundles.flatMap(receiptsOf));
    }
    this.#places.set(source, stored);
  }

  /** Takes in what this tab or another has stored. All of it was verified before it was stored. */
  async #load(): Promise<void> {
    for (const name of await this.#store.list(this.#folder)) {
      if (this.#loaded.has(name)) continue;
      const stored = (await this.#store.read(this.#folder, name)) as Stored;
      stored.bundles.forEach((bundle) => this.#add(receiptsOf(bundle)));
      if (stored.known > (this.#places.get(stored.source)?.known ?? 0))
        this.#places.set(stored.source, stored);
      this.#loaded.add(name);
    }
    this.#add(await this.#outbox.receipts());
  }

  #add(receipts: Receipt[]): void {
    for (const receipt of receipts) this.#receipts.set(transferId(receipt.inclusion.transfer), receipt);
  }
}
