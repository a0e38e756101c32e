// Every payment from or to one account, and the proof that none is missing.
//
// Each payment has a verified receipt, so no source can add one. A quorum read that begins afterwards counts them
// all. So if their sums equal its counters, nothing was left out. If not, the statement asks its sources for more:
// indexers, or else a gateway's feed, where it keeps a place only for as long as it lacks something.

import { bytesToHex } from "@noble/hashes/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Address } from "./address.ts";
import { text } from "./bytes.ts";
import type { Client } from "./client.ts";
import { demand } from "./errors.ts";
import { limitAfter, type Indexer } from "./history.ts";
import type { Outbox, Store } from "./outbox.ts";
import type { Balance } from "./read.ts";
import { bundleWithoutPadding, receiptsOf, type Bundle, type Receipt } from "./receipt.ts";
import { sleep, within } from "./time.ts";
import { slotName, type Transfer } from "./transfer.ts";

/** How long one source is read before the sums are compared again. A liar could send pages for ever. */
const TURN_MS = 5000;
/** The source's name for a gateway's feed, whose cursors every gateway understands. */
const FEED = "feed";
/** The source's name for pages that were read a second time. Their cursors are not used again. */
const REREAD = "reread";
/** How long the sums may differ before the history is read again. A new payment takes a moment to reach an indexer. */
const REREAD_MS = 30_000;

/** How a statement compares with a quorum read. */
export interface Comparison {
  balance: Balance;
  /** Whether the receipts and the opening balance are exactly what the read counts. */
  addsUp: boolean;
  /** Contested payments from or to the account, which no read counts, and which may yet go through. */
  undecided: Transfer[];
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
  /** By slot, since each has one receipt at most. */
  readonly #receipts = new Map<string, Receipt>();
  readonly #sent = new Map<number, Receipt>();
  /** The slots that a read has counted since their receipts were delivered. */
  readonly #delivered = new Set<string>();
  readonly #sums = { sent: 0n, received: 0n };
  readonly #places = new Map<string, Pick<Stored, "cursor" | "known">>();
  /** Where each indexer's second reading stands. */
  readonly #rereads = new Map<string, string | undefined>();
  /** When the history is next read again, unless the sums agree by then. */
  #rereadAt?: number;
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

  /** The receipts that it holds for the account's own slots, by sequence, wherever they were signed. */
  async sent(): Promise<ReadonlyMap<number, Receipt>> {
    await this.#load();
    return this.#sent;
  }

  /**
   * Fetches what it lacks, and compares itself with a quorum read. A payment that is a few seconds old may not have
   * reached an indexer yet, so call this again if it does not add up. `read` must begin a new read each time.
   */
  async reconcile(read?: () => Promise<Balance>): Promise<Comparison> {
    const client = this.#client.timed();
    const compare = () => this.#compare(client, read ?? (() => client.balance(this.#account)));
    let comparison = await compare();
    if (comparison.addsUp) {
      this.#rereadAt = undefined;
      return comparison;
    }

    this.#rereadAt ??= Date.now() + REREAD_MS;
    const isRereadDue = Date.now() >= this.#rereadAt;
    if (isRereadDue) this.#rereadAt = undefined;
    let compared = this.#progress();
    const isDone = async () => {
      if (this.#progress() > compared) {
        compared = this.#progress();
        comparison = await compare();
      }
      return comparison.addsUp;
    };
    const lacks = () => {
      const { sent, received } = this.#totals();
      return sent < comparison.balance.paid || received < comparison.balance.credited;
    };
    const isServed = await this.#askIndexers(client.leftMs / 2, isDone, async (indexer, signal) => {
      await this.#pull(indexer, signal, TURN_MS).catch((error) => {
        if (!isRereadDue) throw error;
      });
      if (this.opening === 0n && this.#totals().received < comparison.balance.credited)
        this.opening = await indexer.opening(this.#account, signal);
      if (isRereadDue) await this.#reread(indexer, signal, lacks);
    });

    const { balance, unlisted } = comparison;
    if (isServed || unlisted.received === 0n || this.#feedAskedAt === balance.credited) return comparison;
    this.#feedAskedAt = balance.credited;
    await this.#collect(balance.credited, Math.min(TURN_MS, (client.leftMs * 2) / 3));
    return compare();
  }

  /** Asks the indexers for what the account has sent, until that adds up to `balance`, or `client` has no time left. */
  async fetchSent(client: Client, { paid }: Balance): Promise<void> {
    await this.#load();
    const lacks = () => this.#totals().sent < paid;
    await this.#askIndexers(
      client.leftMs,
      async () => !lacks(),
      async (indexer, signal) => {
        await this.#pull(indexer, signal, Infinity, lacks).catch(() => {});
        await this.#reread(indexer, signal, lacks);
      },
    );
  }

  /**
   * An indexer that leaves a payment out still answers, so each is asked until `isDone`. One that is slow goes on
   * while the next is asked as well. Says whether any answered.
   */
  #askIndexers(
    ms: number,
    isDone: () => Promise<boolean>,
    ask: (indexer: Indexer, signal: AbortSignal) => Promise<void>,
  ): Promise<boolean> {
    const { indexers } = this.#client;
    const turnMs = Math.min(TURN_MS, ms / (indexers.length + 1));
    return within(ms, undefined, async (signal) => {
      let isServed = false;
      const asking = new Set<Promise<unknown>>();
      for (let next = 0; !(await isDone()) && (next < indexers.length || asking.size > 0); next++) {
        const indexer = indexers[next];
        if (!indexer) {
          await Promise.race(asking);
          continue;
        }
        const asked: Promise<unknown> = ask(indexer, signal)
          .then(() => (isServed = true))
          .catch(() => {})
          .finally(() => asking.delete(asked));
        asking.add(asked);
        await Promise.race([...asking, sleep(turnMs, signal)]);
      }
      return isServed;
    });
  }

  async #compare(client: Client, read: () => Promise<Balance>): Promise<Comparison> {
    // Added up first: a payment that is newer than the read could stand in for a missing one of its size.
    await this.#load();
    const { sent, received } = this.#totals();
    let balance = await read();
    let list = { undecided: [] as Transfer[], isAccountedFor: false };
    if (balance.undecided) {
      list = await this.#undecided(client.timed(Math.min(TURN_MS, client.leftMs / 3)));
      // One that settled meanwhile is in neither the first read nor the list.
      balance = await read();
    }

    const lacking = (counter: bigint, listed: bigint) => (counter > listed ? counter - listed : 0n);
    // A receipt that an undecided read left out could stand in for a missing one of its size.
    const countsAll = !balance.undecided || list.isAccountedFor;
    return {
      balance,
      addsUp: countsAll && sent === balance.paid && received === balance.credited,
      undecided: balance.undecided ? list.undecided : [],
      unlisted: { sent: lacking(balance.paid, sent), received: lacking(balance.credited, received) },
    };
  }

  /**
   * Lists the undecided payments, and has the validators settle those that it holds receipts for. If the list
   * explains the read's flag, a read that begins afterwards counts every receipt that the statement held before.
   */
  async #undecided(client: Client): Promise<{ undecided: Transfer[]; isAccountedFor: boolean }> {
    const undecided = [];
    let unlisted = 0n;
    const deliver = async (name: string, receipt: Receipt) => {
      if (!this.#delivered.has(name)) await client.deliver(receipt);
      this.#delivered.add(name);
    };
    try {
      for await (const { transfer: signed } of client.undecided(this.#account, (most) => (unlisted = most))) {
        // Anyone can make the list long.
        demand(client.leftMs > 0, "the list is too long");
        const receipt = this.#receipts.get(slotName(signed.transfer));
        if (receipt) await deliver(slotName(signed.transfer), receipt);
        else undecided.push(signed.transfer);
      }
      // The list may have left out any payment that is this small.
      for (const [name, receipt] of this.#receipts)
        if (BigInt(receipt.inclusion.transfer.amount) <= unlisted) await deliver(name, receipt);
    } catch {
      return { undecided, isAccountedFor: false };
    }
    return { undecided, isAccountedFor: undecided.length > 0 || unlisted > 0n };
  }

  #totals() {
    return { sent: this.#sums.sent, received: this.opening + this.#sums.received };
  }

  /** Grows whenever the statement learns anything. */
  #progress(): bigint {
    return this.opening + BigInt(this.#receipts.size);
  }

  /** Reads on from this indexer's cursor, for about `ms`, or until nothing `lacks`. */
  async #pull(indexer: Indexer, signal: AbortSignal, ms: number, lacks = () => true): Promise<void> {
    const deadline = Date.now() + ms;
    let limit: number | undefined;
    for (let more = true; more && lacks() && Date.now() < deadline;) {
      const cursor = this.#places.get(indexer.url)?.cursor;
      const page = await indexer.page({ account: this.#account, order: "oldest", cursor, limit }, signal);
      limit = limitAfter(page);
      await this.#keep(indexer.url, page);
      more = page.more;
    }
  }

  /** A cursor can skip payments, or be refused. So this reads with a second, which then goes back to the beginning. */
  async #reread(indexer: Indexer, signal: AbortSignal, lacks: () => boolean): Promise<void> {
    let limit: number | undefined;
    for (let more = true; more && lacks();) {
      const cursor = this.#rereads.get(indexer.url);
      const search = { account: this.#account, order: "oldest", cursor, limit } as const;
      const page = await indexer.page(search, signal).catch((error) => {
        if (!signal.aborted) this.#rereads.delete(indexer.url);
        throw error;
      });
      limit = limitAfter(page);
      await this.#keep(REREAD, page);
      more = page.more;
      this.#rereads.set(indexer.url, more ? page.cursor : undefined);
      // The first cursor may be one that is refused for good.
      if (!more) this.#places.set(indexer.url, { cursor: page.cursor, known: this.#receipts.size });
    }
  }

  async #collect(credited: bigint, ms: number): Promise<void> {
    const cursor = this.#places.get(FEED)?.cursor ?? "oldest";
    const signal = AbortSignal.timeout(Math.ceil(ms));
    for await (const event of this.#client.subscribe(this.#account, { cursor, signal, isDoubted: true })) {
      await this.#keep(FEED, event);
      if (this.#totals().received >= credited) return;
    }
  }

  /** Stores the bundles that hold a new payment. They are named by their payments, so that tabs store them once. */
  async #keep(source: string, page: { cursor: string; bundles: Bundle[] }): Promise<void> {
    const idsIn = ({ inclusions }: Bundle) => inclusions.map(({ transfer }) => slotName(transfer));
    const isNew = (bundle: Bundle) => idsIn(bundle).some((id) => !this.#receipts.has(id));
    const bundles = page.bundles.filter(isNew).map(bundleWithoutPadding);
    const ids = bundles.flatMap(idsIn);
    const known = this.#receipts.size + new Set(ids.filter((id) => !this.#receipts.has(id))).size;

    const stored: Stored = { source, cursor: page.cursor, known, bundles };
    if (bundles.length > 0) {
      const name = bytesToHex(sha256(text(ids.join())));
      await this.#store.create(this.#folder, name, stored);
      this.#loaded.add(name);
      this.#add(bundles.flatMap(receiptsOf));
    }
    this.#places.set(source, stored);
  }

  /** Takes in what this tab or another has stored. All of it was verified before it was stored. */
  async #load(): Promise<void> {
    for (const name of await this.#store.list(this.#folder)) {
      if (this.#loaded.has(name)) continue;
      const stored = (await this.#store.read(this.#folder, name)) as Stored;
      this.#add(stored.bundles.flatMap(receiptsOf));
      if (stored.known > (this.#places.get(stored.source)?.known ?? 0))
        this.#places.set(stored.source, stored);
      this.#loaded.add(name);
    }
    this.#add(await this.#outbox.receipts());
  }

  #add(receipts: Receipt[]): void {
    for (const receipt of receipts) {
      const { transfer } = receipt.inclusion;
      if (this.#receipts.has(slotName(transfer))) continue;
      this.#receipts.set(slotName(transfer), receipt);
      if (transfer.recipient === this.#account) this.#sums.received += BigInt(transfer.amount);
      if (transfer.sender !== this.#account) continue;
      this.#sums.sent += BigInt(transfer.amount);
      this.#sent.set(transfer.sequence, receipt);
    }
  }
}
