// Proving that a subscriber lacks no payment. Nothing else does: a gateway says only that a stretch was pruned.
//
// The subscriber must know all that it holds. An honest witness of a quorum read has credited every payment that was certified before the read.
// If the payments that it counted, of those held, come to all that it has credited, then none is lacking. Of any f + 1
// witnesses one is honest. Payments keep arriving during a read, so witnesses are asked which of the new ones they counted.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { Address } from "./address.ts";
import { hex, join, list, optional, u16, u64, type Hex } from "./bytes.ts";
import { hash } from "./crypto.ts";
import { demand } from "./errors.ts";
import type { Gateways } from "./gateways.ts";
import type { Indexer } from "./history.ts";
import type { Network } from "./network.ts";
import { newQuery, verifyWitnessed, type ReadProof, type Witnessed } from "./read.ts";
import { newManyQuery, verifyManyRead, type ManyProof } from "./read-many.ts";
import { sleep, within } from "./time.ts";
import { slotBytes, slotName, type Slot, type Transfer } from "./transfer.ts";

/** How long a gap is held back. Validators can delay a payment in a feed by about three seconds. */
const PATIENCE_MS = 5000;
/** How often a proof looks for payments that have come meanwhile. */
const POLL_MS = 100;
/** A feed has no backlog once its subscriber has waited for this many polls in a row, and got no payment. */
const QUIET_POLLS = 30;
/** A feed that is still busy after this many polls proves no loss. */
const MAX_POLLS = 150;
/** The most payments that are added up. After that, every gap is reported. */
const MAX_HELD = 1 << 16;
/** The most slots in one question. */
const MAX_SLOTS = 1024;

/** All that a subscriber has been paid so far. */
export interface Holding {
  /** What the genesis gave the accounts. Above zero, it disproves a gap only once the client's indexers have proved it. */
  opening: bigint;
  /** Set this if you took `opening` from the genesis state. **One that is too large hides gaps,** so never take it from a read. */
  trustOpening?: boolean;
  transfers: Iterable<Transfer>;
}

/** Whether a gap must be reported. Whoever passes that on calls `release`, which lets the cursor move past it. */
export interface Verdict {
  isGap: boolean;
  missing: bigint;
  release: () => void;
}

type OnRead = (credited: bigint) => void;

interface CreditsQuery {
  roots: Hex[];
  slots: Slot[];
}

/** A validator numbers transfers as it settles them. Its answer to the read counted those up to `read.place`. */
interface SignedCredits {
  signer: number;
  statement: {
    asked: Hex;
    numbering: Hex;
    read: { root: Hex; place: number } | null;
    committee?: number;
    places: (number | null)[];
  };
  signature: Hex;
}

export function creditsId({ roots, slots }: CreditsQuery): Hex {
  return bytesToHex(
    hash(
      "credits",
      list(roots, (root) => hex(root, 32)),
      list(slots, slotBytes),
    ),
  );
}

export function creditsBytes(statement: SignedCredits["statement"]): Uint8Array {
  const { asked, numbering, read, committee = 0, places } = statement;
  return join(
    hex(asked, 32),
    hex(numbering, 16),
    optional(read ?? undefined, ({ root, place }) => join(hex(root, 32), u64(place))),
    u16(places.length),
    u16(committee),
    ...places.map((place) => optional(place ?? undefined, u64)),
  );
}

export class Gaps {
  readonly #network: Network;
  readonly #gateways: Gateways;
  readonly #accounts: ReadonlySet<Address>;
  readonly #opening: bigint;
  readonly #indexers: readonly Indexer[];
  /** What indexers have proved of that, for each account. It is undefined if the subscriber's word is enough. */
  readonly #opened?: Map<Address, bigint>;
  /** If the subscriber has not said what it holds, that is taken as nothing. That can disprove a loss, and cannot prove one. */
  readonly #isStated: boolean;
  /** A check's first read has proved that the accounts were credited at least this much. */
  #credited = 0n;
  /** When that read ended. What it counted may still have been on its way. */
  #readAt = -Infinity;
  /** Each payment once, oldest first. Undefined if there are too many, or the subscriber's are not known. */
  #held?: Map<string, Transfer>;
  /** The last cursor before each gap that is being checked. All but the first came after its read began, and share the next. */
  readonly #open: string[] = [];
  #wake = () => {};
  /** The polls since the feed last showed a payment. */
  #quietPolls = 0;
  /** Whether the subscriber is busy with an event, so that nobody reads the feed. */
  isUnread = false;

  constructor(
    network: Network,
    gateways: Gateways,
    accounts: ReadonlySet<Address>,
    holding?: Partial<Holding>,
    indexers: readonly Indexer[] = [],
  ) {
    this.#network = network;
    this.#gateways = gateways;
    this.#accounts = accounts;
    this.#isStated = holding?.opening !== undefined;
    this.#opening = holding?.opening ?? 0n;
    this.#indexers = indexers;
    if (!holding?.trustOpening) this.#opened = new Map();
    this.#held = holding && new Map();
    this.add(holding?.transfers ?? []);
  }

  /** The cursor that the subscriber must keep for now. If it stops meanwhile, it is then told of the gap again. */
  get cursor(): string | undefined {
    return this.#open[0];
  }

  /** Whether it is known what the subscriber holds. */
  get isKnown(): boolean {
    return this.#held !== undefined;
  }

  /** Whether the subscriber soon holds every payment that was certified before this call. `onRead` is told what the first read proves. */
  lacksNothing(signal: AbortSignal, onRead: OnRead = () => {}): Promise<boolean> {
    const prove = async (inner: AbortSignal) =>
      (await (this.#accounts.size > 1 ? this.#proveMany(inner, onRead) : this.#prove(inner, onRead))) &&
      this.#proveOpening(inner);
    return within(PATIENCE_MS, signal, prove).catch(() => false);
  }

  /** Counts payments that the subscriber holds. They may be repeats. */
  add(transfers: Iterable<Transfer>): void {
    for (const it of transfers)
      if (this.#accounts.has(it.recipient)) this.#held?.set(slotName(it), this.#held.get(slotName(it)) ?? it);
    if (this.#held && this.#held.size > MAX_HELD) this.#held = undefined;
  }

  /** Notes that the feed has shown payments, even if all were repeats. */
  stir(): void {
    this.#quietPolls = 0;
  }

  /** Takes on a gap that came after `cursor`, if it can be checked. Says whether it did. */
  check(cursor: string): boolean {
    if (this.#held && this.#open.length < 2) this.#open.push(cursor);
    this.#wake();
    return this.#held !== undefined;
  }

  /** The end of each check. */
  async *verdicts(signal: AbortSignal): AsyncGenerator<Verdict> {
    signal.addEventListener("abort", () => this.#wake());
    while (!signal.aborted) {
      if (this.#open.length === 0) {
        await new Promise<void>((resolve) => (this.#wake = resolve));
        continue;
      }
      const isProved = await this.lacksNothing(signal, (credited) => {
        [this.#credited, this.#readAt] = [credited, performance.now()];
      });
      if (!isProved && this.#missing() > 0n)
        await sleep(Math.max(this.#readAt + PATIENCE_MS - performance.now(), 0), signal);
      const missing = isProved ? 0n : await this.#missingOnceQuiet(signal);
      if (!signal.aborted) yield { isGap: !isProved, missing, release: () => void this.#open.shift() };
    }
  }

  /** What the subscriber is proved to lack. Whatever is still unread in its feed must not count. */
  async #missingOnceQuiet(signal: AbortSignal): Promise<bigint> {
    this.stir();
    for (let polls = 0; polls < MAX_POLLS && !signal.aborted && this.#missing() > 0n;) {
      await sleep(POLL_MS, signal);
      if (this.isUnread) continue;
      polls++;
      if (++this.#quietPolls >= QUIET_POLLS) return this.#missing();
    }
    return 0n;
  }

  /** Whether indexers prove that the genesis gave the accounts as much as the subscriber says. Any excess could hide a payment. */
  async #proveOpening(signal: AbortSignal): Promise<boolean> {
    const opened = this.#opened;
    if (!opened) return true;
    let proved = 0n;
    for (const account of this.#accounts) {
      if (proved >= this.#opening) break;
      const ask = async (indexer: Indexer) => {
        const opening = await indexer.opening(account, signal);
        demand(opening > 0n, "another indexer may prove more");
        opened.set(account, opening);
      };
      if (!opened.has(account))
        await Promise.any(this.#indexers.map(ask)).catch(() => signal.throwIfAborted());
      proved += opened.get(account) ?? 0n;
    }
    return proved >= this.#opening;
  }

  /** What the subscriber lacks so far. */
  #missing(): bigint {
    if (!this.#held || !this.#isStated) return 0n;
    const sum = [...this.#held.values()].reduce((sum, { amount }) => sum + BigInt(amount), this.#opening);
    return this.#credited > sum ? this.#credited - sum : 0n;
  }

  /**
   * The proof for many accounts. A decided read counts all that was held before it began. What it shows beyond that is the
   * account's opening balance, any payment that was missed, and any that is on its way. So each account needs one quiet read.
   */
  async #proveMany(signal: AbortSignal, onRead: OnRead): Promise<boolean> {
    const accounts = [...this.#accounts];
    const least = new Map<Address, bigint>();
    for (let reads = 0; this.#held && !signal.aborted; await sleep(5 * POLL_MS, signal)) {
      const before = new Map<Address, bigint>();
      for (const { recipient, amount } of this.#held.values())
        before.set(recipient, (before.get(recipient) ?? 0n) + BigInt(amount));
      const query = newManyQuery(accounts);
      const read = async (gateway: string, inner: AbortSignal) => {
        const proof = await this.#gateways.request<ManyProof>(`${gateway}/v1/reads/many`, inner, query);
        return verifyManyRead(this.#network, query, proof);
      };
      const readings = await this.#gateways.first(PATIENCE_MS, read, signal);
      if (reads++ === 0) onRead(readings.reduce((sum, { credited }) => sum + credited, 0n));
      for (const [at, account] of accounts.entries()) {
        const { credited, undecided } = readings[at]!;
        const beyond = credited - (before.get(account) ?? 0n);
        if (!undecided && beyond >= 0n && beyond <= (least.get(account) ?? beyond))
          least.set(account, beyond);
      }
      const total = [...least.values()].reduce((sum, it) => sum + it, 0n);
      if (least.size === accounts.length && total <= this.#opening) return total === this.#opening;
    }
    return false;
  }

  /** Whether the subscriber comes to hold every payment that was certified before this call. */
  async #prove(signal: AbortSignal, onRead: OnRead): Promise<boolean> {
    const held = this.#held;
    if (!held) return false;
    const before = [...held.values()];
    const query = newQuery([...this.#accounts][0]!);
    const read = async (gateway: string, inner: AbortSignal) =>
      verifyWitnessed(
        this.#network,
        query,
        await this.#gateways.request<ReadProof>(`${gateway}/v1/reads`, inner, query),
      );
    const witnesses = await this.#gateways.first(PATIENCE_MS, read, signal);
    const credits = witnesses.map(({ credited }) => credited).sort((a, b) => Number(a - b));
    const proved = credits[credits.length >> 1]!;
    onRead(proved);

    // An undecided read may have left out even a payment that was held before it began.
    const sure = witnesses.some(({ undecided }) => undecided) ? [] : before;
    const base = sure.reduce((sum, { amount }) => sum + BigInt(amount), this.#opening);
    // The subscriber has overstated what it holds, and the excess would hide a payment.
    if (base > proved) return false;
    const counted = new Map(witnesses.map(({ signer }) => [signer, new Set<Transfer>()]));
    const isExact = ({ signer, credited }: Witnessed) =>
      credited <= [...counted.get(signer)!].reduce((sum, { amount }) => sum + BigInt(amount), base);
    const isProved = () => witnesses.filter(isExact).length > this.#network.faults;

    for (let asked = sure.length; !isProved();) {
      if (signal.aborted) return false;
      const unsure = held.size > asked ? [...held.values()].slice(asked, asked + MAX_SLOTS) : [];
      if (unsure.length > 0 && (await this.#place(witnesses, unsure, counted, signal)))
        asked += unsure.length;
      else await sleep(POLL_MS, signal);
    }
    return true;
  }

  /** Adds to `counted` those of `unsure` that each witness counted. Says whether any answered. */
  async #place(
    witnesses: Witnessed[],
    unsure: Transfer[],
    counted: Map<number, Set<Transfer>>,
    outer: AbortSignal,
  ): Promise<boolean> {
    const query = {
      roots: witnesses.map(({ root }) => root),
      slots: unsure.map(({ sender, sequence }) => ({ sender, sequence })),
    };
    const id = creditsId(query);
    const heard = new Set<number>();
    const ask = async (gateway: string, signal: AbortSignal) => {
      const pages = await this.#gateways.request<SignedCredits[]>(
        `${gateway}/v1/reads/credits`,
        signal,
        query,
      );
      demand(pages.length <= this.#network.genesis.validators.length, "there are too many answers");
      for (const { signer, statement, signature } of pages) {
        const { asked, read, places } = statement;
        const { root, committee } = witnesses.find((it) => it.signer === signer) ?? {};
        if (!read || read.root !== root || heard.has(signer)) continue;
        // A witness's successor knows nothing of the read.
        if ((statement.committee ?? 0) !== committee) continue;
        demand(asked === id && places.length === unsure.length, "an answer is to another question");
        const claim = { signer, statement: creditsBytes(statement), signature };
        this.#network.verifyClaim("lantern/credits", claim, committee);
        heard.add(signer);
        for (const [at, place] of places.entries())
          if (typeof place === "number" && place <= read.place) counted.get(signer)!.add(unsure[at]!);
      }
      // A gateway can leave out the honest witnesses' answers, so the next is asked until none is left out.
      demand(heard.size === witnesses.length, "a witness was left out");
    };
    await this.#gateways.first(PATIENCE_MS / 3, ask, outer).catch(() => {});
    return heard.size > 0;
  }
}
