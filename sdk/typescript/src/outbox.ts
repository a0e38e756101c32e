// The outbox: which transfer each slot of one account is for, and what else is known to bear its signature.
//
// A transfer claims its slot, durably, before its signature leaves the wallet, and a claim is never changed. The store lets
// exactly one writer create a name, so no crash, process or tab can sign two payments for a slot. There
// is no lock, so none can go stale.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Funds } from "./alone.ts";
import type { Hex } from "./bytes.ts";
import { upkeepOf } from "./lane.ts";
import type { Receipt } from "./receipt.ts";
import { Known, type Till } from "./rules.ts";
import type { Unwanted } from "./shop.ts";
import { isSame, transferId, type SignedTransfer, type Transfer } from "./transfer.ts";
import type { Shop } from "./wanted.ts";

/** The `unaskedUntil` of a payment that is not at a till, which any call may send. */
export const ANY_CALL = Number.MAX_SAFE_INTEGER;

/** Durable JSON values, each written once. Implement this to keep an outbox in your own database. */
export interface Store {
  /** Atomically creates `name`, unless it exists. Resolves to whether it did, once that is durable. */
  create(folder: string, name: string, value: unknown): Promise<boolean>;
  /** The value of `name`, or undefined. What it returns must be durable. */
  read(folder: string, name: string): Promise<unknown>;
  list(folder: string): Promise<string[]>;
}

/** What is kept with a claim that this wallet made. One that it took over from the network has neither. */
export interface Terms {
  /** When it was made, in milliseconds since the Unix epoch. */
  madeAt?: number;
  till?: Till & { shop?: Shop; again?: boolean; signature?: Hex; funds?: Funds };
}

export interface Claim extends Terms {
  transfer: Transfer;
}

/** One folder of a store. Its values never change, so they can be remembered. */
class Folder<T> {
  readonly #store: Store;
  readonly #path: string;
  readonly #values = new Map<string, T>();

  constructor(store: Store, path: string) {
    this.#store = store;
    this.#path = path;
  }

  create(name: string | number, value: T): Promise<boolean> {
    return this.#store.create(this.#path, `${name}`, value);
  }

  async read(name: string | number): Promise<T | undefined> {
    const value =
      this.#values.get(`${name}`) ?? ((await this.#store.read(this.#path, `${name}`)) as T | undefined);
    if (value !== undefined) this.#values.set(`${name}`, value);
    return value;
  }

  names(): Promise<string[]> {
    return this.#store.list(this.#path);
  }

  async all(): Promise<T[]> {
    for (const name of await this.names()) if (!this.#values.has(name)) await this.read(name);
    return [...this.#values.values()];
  }
}

type Upkeep = Transfer & { signature?: Hex };

const toTransfer = ({ signature, ...transfer }: Upkeep): Transfer => transfer;
const toClaim = ({ madeAt, till, ...transfer }: Transfer & Terms): Claim => ({ transfer, madeAt, till });

export class Outbox {
  readonly #claims: Folder<Transfer & Terms>;
  readonly #receipts: Folder<Receipt>;
  /** What the network has shown, a look at a time. */
  readonly #shown: Folder<SignedTransfer[]>;
  /** The same from earlier releases, which kept no signatures. */
  readonly #shownUnsigned: Folder<Transfer[]>;
  /** The signatures of claims that were made without one, by sequence. */
  readonly #signatures: Folder<Hex>;
  /** This wallet's openings, refunds and call-offs, by sequence and then by try. */
  readonly #upkeep: Folder<Upkeep>;
  /** The claims that the payer no longer wants paid, by sequence. */
  readonly #withdrawn: Folder<true>;
  /** The claims at a till whose call has failed, by sequence. */
  readonly #lapsed: Folder<true>;
  /** The shops of claims that were made with none, by sequence. */
  readonly #shops: Folder<Shop>;
  /** Why a claim's shop no longer wants it, by sequence. */
  readonly #unwanted: Folder<Unwanted>;
  /** The claims whose code was made for a till to send, by sequence. */
  readonly #handed: Folder<true>;
  /** The claims that their closed lane can never pay, by sequence. */
  readonly #void: Folder<true>;
  /** What the account's owner has vouched for. */
  readonly #words: Folder<true>;
  /** What has been seen of the key. */
  readonly #seen: Folder<true>;

  constructor(store: Store, network: string, account: string) {
    const folder = <T>(name: string) => new Folder<T>(store, `${network}/${account}/${name}`);
    this.#claims = folder("transfers");
    this.#receipts = folder("receipts");
    this.#shown = folder("shown-signed");
    this.#shownUnsigned = folder("shown");
    this.#signatures = folder("signatures");
    this.#upkeep = folder("upkeep");
    this.#withdrawn = folder("withdrawn");
    this.#lapsed = folder("lapsed");
    this.#shops = folder("shops");
    this.#unwanted = folder("unwanted");
    this.#handed = folder("handed");
    this.#void = folder("void");
    this.#words = folder("words");
    this.#seen = folder("seen");
  }

  /** Notes that another copy of the key has paid. */
  async noteCopy(): Promise<void> {
    await this.#seen.create("copy", true);
  }

  async hasCopy(): Promise<boolean> {
    return (await this.#seen.read("copy")) === true;
  }

  /** Notes the owner's word that no order from before the network was founded again will be repeated. */
  async noteOnlyNewOrders(): Promise<void> {
    await this.#words.create("only-new-orders", true);
  }

  async hasOnlyNewOrders(): Promise<boolean> {
    return (await this.#words.read("only-new-orders")) === true;
  }

  /** Whether `transfer` got its slot. */
  claim(transfer: Transfer, terms: Terms = {}): Promise<boolean> {
    return this.#claims.create(transfer.sequence, { ...transfer, ...terms });
  }

  async claimAt(sequence: number): Promise<Claim | undefined> {
    const stored = await this.#claims.read(sequence);
    return stored && toClaim(stored);
  }

  /** Every claim, in order of sequence. */
  async claims(): Promise<Transfer[]> {
    return (await this.#claims.all())
      .map((it) => toClaim(it).transfer)
      .sort((a, b) => a.sequence - b.sequence);
  }

  async withdraw(sequence: number): Promise<void> {
    await this.#withdrawn.create(sequence, true);
  }

  /** The slots of every claim that has been withdrawn. */
  async withdrawals(): Promise<Set<number>> {
    return new Set((await this.#withdrawn.names()).map(Number));
  }

  async isWithdrawn(sequence: number): Promise<boolean> {
    return (await this.#withdrawn.read(sequence)) === true;
  }

  /** Tells other calls not to wait for a payment at a till. Its call can fail long before its time is up. */
  async lapse(sequence: number): Promise<void> {
    await this.#lapsed.create(sequence, true);
  }

  async hasLapsed(sequence: number): Promise<boolean> {
    return (await this.#lapsed.read(sequence)) === true;
  }

  async shopOf({ transfer, till }: Claim): Promise<Shop | undefined> {
    return till?.shop ?? this.#shops.read(transfer.sequence);
  }

  /** Gives `claim` a shop, unless it has one. */
  async addShop(claim: Claim, shop: Shop): Promise<void> {
    if (!(await this.shopOf(claim))) await this.#shops.create(claim.transfer.sequence, shop);
  }

  async giveUp(sequence: number, why: Unwanted): Promise<void> {
    await this.#unwanted.create(sequence, why);
  }

  whyGivenUp(sequence: number): Promise<Unwanted | undefined> {
    return this.#unwanted.read(sequence);
  }

  async handOver(sequence: number): Promise<void> {
    await this.#handed.create(sequence, true);
  }

  /** One that was signed offline never had a call that could send it. */
  async isHandedOver({ transfer, till }: Claim): Promise<boolean> {
    return till?.unaskedUntil === 0 || (await this.#handed.read(transfer.sequence)) === true;
  }

  async makeVoid(sequence: number): Promise<void> {
    if (!(await this.isVoid(sequence))) await this.#void.create(sequence, true);
  }

  async isVoid(sequence: number): Promise<boolean> {
    return (await this.#void.read(sequence)) === true;
  }

  /** Keeps transfers that the network has shown, whose signatures have been checked. */
  async learn(shown: SignedTransfer[]): Promise<void> {
    // The signature counts, or a row with a false one would keep the true one out.
    const spell = ({ transfer, signature }: SignedTransfer) => transferId(transfer) + signature;
    const news = new Map(shown.map((it) => [spell(it), it]));
    const signatures = new Set(shown.map(({ signature }) => signature));
    for (const it of (await this.#shown.all()).flat())
      if (signatures.has(it.signature)) news.delete(spell(it));
    const name = () => bytesToHex(sha256(utf8ToBytes([...news.keys()].join())));
    if (news.size > 0) await this.#shown.create(name(), [...news.values()]);
  }

  async keepSignature(signed: SignedTransfer): Promise<void> {
    const { transfer, signature } = signed;
    const claim = await this.claimAt(transfer.sequence);
    if (claim && isSame(claim.transfer, transfer))
      await this.#signatures.create(transfer.sequence, signature);
    else await this.learn([signed]);
  }

  /** What the store offers as the signature of `transfer`. None has been checked. */
  async signaturesOf(transfer: Transfer): Promise<Hex[]> {
    const { sequence } = transfer;
    const shown = (await this.#shown.all()).flat().filter((it) => isSame(it.transfer, transfer));
    const upkeep = upkeepOf(transfer) ? (await this.#upkeep.all()).filter((it) => isSame(it, transfer)) : [];
    const own = [(await this.#claims.read(sequence))?.till?.signature, await this.#signatures.read(sequence)];
    return [...[...shown, ...upkeep].map(({ signature }) => signature), ...own].filter(
      (it) => it !== undefined,
    );
  }

  /** Stores an opening, a refund or a call-off as this `attempt` at its slot, unless there is one. Returns the one that stands. */
  async undertake(upkeep: Upkeep, attempt: number): Promise<Transfer> {
    const name = attempt === 0 ? upkeep.sequence : `${upkeep.sequence}-${attempt}`;
    await this.#upkeep.create(name, upkeep);
    return toTransfer((await this.#upkeep.read(name))!);
  }

  /** All that the store says is signed, besides claims. No signature has been checked. */
  async known(): Promise<Known> {
    return new Known([
      ...(await this.#shown.all()).flat().map(({ transfer }) => transfer),
      ...(await this.#upkeep.all()).map(toTransfer),
      ...(await this.#shownUnsigned.all()).flat(),
    ]);
  }

  /** Keeps the receipt of a slot, whichever transfer won it. */
  async close(receipt: Receipt): Promise<void> {
    await this.#receipts.create(receipt.inclusion.transfer.sequence, receipt);
  }

  receipt(sequence: number): Promise<Receipt | undefined> {
    return this.#receipts.read(sequence);
  }

  receipts(): Promise<Receipt[]> {
    return this.#receipts.all();
  }
}
