// What a wallet does when its key has signed twice, and how it calls a payment off.
//
// These are pure functions of a row, which a quorum read gives, and of what is known to bear the account's signature. A
// gateway can forge neither, so none of its lies makes a wallet hold more. They are the rules of `crates/wallet-rules`,
// and `docs/wallet-cases.json` holds both to the same answers.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { Address } from "./address.ts";
import {
  baseOf,
  callOffOf,
  callsOff,
  firstOf,
  HIGHEST_LANE,
  laneOf,
  opening,
  REFUND,
  upkeepOf,
  type Row,
} from "./lane.ts";
import { isSame, transferBytes, type Transfer } from "./transfer.ts";

/** How long a transfer may take to settle before a wallet gives it up for stuck. Too little is safe, but may cost a reserve. */
export const PATIENCE_MS = 2000;
/** How many lanes a wallet tries above one row without asking. Money above a failed opening may stay held. */
const TRIES = 2;
/** How far above its row any account may open a lane. */
const WINDOW = 8;

const weight = (transfer: Transfer) => baseOf(transfer) ?? BigInt(transfer.amount);
const greater = (a: bigint, b: bigint) => (a > b ? a : b);
const spelling = (transfer: Transfer) => bytesToHex(transferBytes(transfer));

/**
 * The account's transfers that the network has shown, and the openings, refunds and call-offs that this wallet has signed.
 * A queued payment that nobody shows is left out. So two devices know the same, and nothing is held for one that never left.
 */
export class Known {
  readonly #slots = new Map<number, Transfer[]>();

  constructor(transfers: Transfer[] = []) {
    for (const transfer of transfers) this.add(transfer);
  }

  add(transfer: Transfer): void {
    if (this.has(transfer)) return;
    const order = (a: Transfer, b: Transfer) =>
      Number(weight(a) - weight(b)) || (spelling(a) < spelling(b) ? -1 : 1);
    this.#slots.set(transfer.sequence, [...this.at(transfer.sequence), transfer].sort(order));
  }

  has(transfer: Transfer): boolean {
    return this.at(transfer.sequence).some((it) => isSame(it, transfer));
  }

  /** The transfers for one slot, lightest first. Their bytes break a tie. */
  at(sequence: number): Transfer[] {
    return this.#slots.get(sequence) ?? [];
  }

  /** All of them, in order of slot and then of weight. */
  all(): Transfer[] {
    return [...this.#slots].sort(([a], [b]) => a - b).flatMap(([, rivals]) => rivals);
  }

  /** Those in the slots that open lanes above `lane`. */
  openingsAbove(lane: number): Transfer[] {
    return this.all().filter((it) => laneOf(it.sequence) > lane && baseOf(it) !== undefined);
  }
}

/** What the driver and its user bring to a step. */
export interface Wish {
  /** The payment that this wallet has queued for the row's next slot. */
  own?: Transfer;
  /** Whether it sent what the step said to finish, waited, and has since looked at the gateways and read the row. */
  hasWaited?: boolean;
  /** Whether the user wants a new lane with no contest, so that nothing which a lost device signed can be paid. */
  wantsLane?: boolean;
  /** Whether the user agrees to a third try, or a later one. */
  consents?: boolean;
}

/** What to do next in the highest lane. Only at `pay` may a payment be signed or sent. `ask` is an `open` that needs consent. */
export type Step =
  | { kind: "pay" }
  | { kind: "no_lane" }
  | { kind: "finish" | "open" | "ask"; transfer: Transfer }
  | { kind: "unfunded"; lacking: bigint };

/** What to do next in a closed lane. */
export type Closed = { kind: "spent" } | { kind: "held" } | { kind: "finish" | "refund"; transfer: Transfer };

/** What a closed lane holds besides its reserve, and what it may yet pay. Of claims with one sequence, at most one is paid. */
export interface Hold {
  amount: bigint;
  claims: Transfer[];
}

/**
 * What to do next about a payment that is never to be sent. `finish` is for its call-off, or another device's transfer. At
 * `ask` nothing is signed until its owner consents.
 */
export type CallOff = { kind: "settled" | "ask" | "wait" } | { kind: "finish" | "fill"; transfer: Transfer };

/** Which of one slot's `rivals` to send in place of one's `own`. A call-off is its owner's last word, so that comes first. */
function insteadOf(own: Transfer | undefined, rivals: Transfer[]): Transfer | undefined {
  return rivals.find(callsOff) ?? rivals.find((it) => !own || !isSame(it, own));
}

/** When a payment at a till may be sent, in seconds since the Unix epoch. Its payer may have paid cash since. */
export interface Till {
  /** The end of the call that asked for it. Other calls wait until then, and never send it. */
  unaskedUntil: number;
  /** When its link expires, if it does. */
  expires?: number;
}

export function sending(
  { unaskedUntil, expires = Infinity }: Till,
  now: number,
): "send" | "ask" | "call_off" {
  if (now >= expires) return "call_off";
  return now >= unaskedUntil ? "ask" : "send";
}

/**
 * The row that over `faults` of a read's `witnesses` give alike, so that an honest validator had it. Medians will not do for
 * a closed lane. While a held payment settles, a liar could pair the balance after it with the sequence before it.
 */
export function agreed(witnesses: Row[], faults: number): Row | undefined {
  const alike = (a: Row) =>
    witnesses.filter((b) => a.next === b.next && a.debited === b.debited && a.credited === b.credited);
  return witnesses.filter((row) => alike(row).length > faults).sort((a, b) => b.next - a.next)[0];
}

export class Rules {
  readonly #owner: Address;
  readonly #reserve: bigint;

  constructor(owner: Address, reserve: bigint) {
    this.#owner = owner;
    this.#reserve = reserve;
  }

  /** What `row` can still pay. */
  spare({ credited, debited }: Row): bigint {
    return greater(credited - debited - this.#reserve, 0n);
  }

  /** For each open slot in turn, the rivals that `row` can fund after the lightest of each earlier slot. */
  claims(row: Row, known: Known): Transfer[][] {
    const slots = [];
    const end = firstOf(laneOf(row.next) + 1) - 1;
    for (let sequence = row.next, spare = this.spare(row); sequence < end; sequence++) {
      const funded = known.at(sequence).filter(({ amount }) => BigInt(amount) <= spare);
      if (!funded[0]) break;
      spare -= BigInt(funded[0].amount);
      slots.push(funded);
    }
    return slots;
  }

  /** What to do next, given the highest `row`. */
  step(row: Row, known: Known, wish: Wish = {}): Step {
    // An opening that may be certified comes first: a payment could pass its base, and then neither might settle.
    const live = this.#liveOpenings(row, known).at(-1);
    if (live) {
      const hasRival = known.at(live.sequence).length > 1;
      const isShort = weight(live) < this.base(row, known, laneOf(live.sequence));
      const hasFailed = wish.hasWaited && (hasRival || isShort);
      return hasFailed ? this.#open(row, known, wish) : { kind: "finish", transfer: live };
    }

    const claims = this.claims(row, known);
    if (claims.some((_, at) => known.at(row.next + at).length > 1)) {
      if (wish.hasWaited && row.undecided) return this.#open(row, known, wish);
      // A gateway that holds another device's transfer has passed on only that one, so ours gives way.
      return { kind: "finish", transfer: insteadOf(wish.own, claims[0]!) ?? claims[0]![0]! };
    }
    return wish.wantsLane ? this.#open(row, known, wish) : { kind: "pay" };
  }

  /** The least base for `lane` that every honest validator accepts, if it has locked only what is `known`. */
  base(row: Row, known: Known, lane: number): bigint {
    const payments = this.claims(row, known).reduce(
      (end, rivals) => end + weight(rivals.at(-1)!),
      row.debited,
    );
    const below = this.#fundedOpenings(row, known).filter(({ sequence }) => laneOf(sequence) < lane);
    const end = below.map((it) => weight(it) + 1n).reduce(greater, payments);
    return greater(end + this.#reserve, 1n);
  }

  /** What to do next, given a closed `row`. Queued payments are never sent there: the refund calls them off. */
  closed(row: Row, known: Known): Closed {
    const spare = this.spare(row);
    if (spare === 0n) return { kind: "spent" };
    const claim = this.claims(row, known)[0]?.[0];
    if (claim)
      return known.at(row.next).length === 1 ? { kind: "finish", transfer: claim } : { kind: "held" };

    // A failed opening may be certified in secret, so validators let nothing end within a reserve of its base.
    const room = this.#liveOpenings(row, known)
      .map((it) => this.spare({ ...row, credited: weight(it) }))
      .reduce((a, b) => (a < b ? a : b), spare);
    if (room === 0n || room >> 64n > 0n) return { kind: "held" };
    return { kind: "refund", transfer: this.#toSelf(row.next, room, REFUND) };
  }

  hold(row: Row, known: Known): Hold {
    return { amount: this.spare(row), claims: this.claims(row, known).flat() };
  }

  /**
   * Whether a closed `row` may yet pay a transfer that another copy of the key signed for an order of `amount`. Nobody can
   * show all that was signed there, so what is known counts for nothing.
   */
  mayHide(row: Row, amount: bigint): boolean {
    return this.spare(row) >= amount;
  }

  /** What `row` shows of a `transfer` in its lane. If its slot has `settled`, only a receipt says with which transfer. */
  standing(
    { sequence, amount }: Transfer,
    row: Row,
    isClosed: boolean,
  ): "settled" | "open" | "held" | "void" {
    if (sequence < row.next) return "settled";
    if (!isClosed) return "open";
    // Each slot before it costs at least one unit, whichever transfer takes it.
    return BigInt(sequence - row.next) + BigInt(amount) > this.spare(row) ? "void" : "held";
  }

  /**
   * A signature cannot be taken back, so a wallet fills the slot with a payment to itself. That is a rival on purpose, so
   * it is signed late, and only if its owner has cancelled, and so `consents`. The payment is never sent, whoever shows it:
   * a gateway can show whatever it was once given, and a validator that has locked it needs only time to finish it.
   */
  callOff(transfer: Transfer, row: Row, known: Known, waits: number, consents: boolean): CallOff {
    if (row.next > transfer.sequence) return { kind: "settled" };
    const rivals = this.claims(row, known)[transfer.sequence - row.next] ?? [];
    const other = insteadOf(transfer, rivals);
    if (other) return { kind: "finish", transfer: other };
    if (!consents) return { kind: "ask" };
    return waits > rivals.length ? { kind: "fill", transfer: callOffOf(transfer) } : { kind: "wait" };
  }

  /** The known openings above `row` that leave the new row its reserve, and the unit that they pay. */
  #fundedOpenings(row: Row, known: Known): Transfer[] {
    const isFunded = (it: Transfer) =>
      upkeepOf(it) === "opening" && weight(it) <= greater(row.credited - this.#reserve - 1n, 0n);
    return known.openingsAbove(laneOf(row.next)).filter(isFunded);
  }

  /** Those of them that may yet cut `row`, since they leave it a reserve too. */
  #liveOpenings(row: Row, known: Known): Transfer[] {
    return this.#fundedOpenings(row, known).filter(
      (it) => weight(it) >= greater(row.debited + this.#reserve, 1n),
    );
  }

  /** The first lane that no known opening has used, at the least base. */
  #open(row: Row, known: Known, { consents }: Wish): Step {
    const own = laneOf(row.next);
    const lane = laneOf(known.openingsAbove(own).at(-1)?.sequence ?? row.next) + 1;
    if (lane - own > WINDOW || lane > HIGHEST_LANE) return { kind: "no_lane" };

    const base = this.base(row, known, lane);
    const lacking = base + this.#reserve + 1n - row.credited;
    if (lacking > 0n) return { kind: "unfunded", lacking };
    return {
      kind: lane - own > TRIES && !consents ? "ask" : "open",
      transfer: opening(this.#owner, lane, base),
    };
  }

  #toSelf(sequence: number, amount: bigint, reference: string): Transfer {
    return { sender: this.#owner, sequence, recipient: this.#owner, amount: `${amount}`, reference };
  }
}
