// A genesis and its id: all that it takes to verify anything.
//
// The genesis is the one thing that a client trusts. Ship it with your program, or pin its id.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressBytes, toAddress, type Address } from "./address.ts";
import { bool, decimal, hex, join, list, text, u8, u16, u32, u64, type Decimal, type Hex } from "./bytes.ts";
import { UnknownCommittee } from "./committee.ts";
import { hash, isWeak, underDomain } from "./crypto.ts";
import { demand, judge, LanternError } from "./errors.ts";
import type { Store } from "./outbox.ts";
import { openingBallot, rosterId, withoutPadding, type ProvedRoster, type Roster } from "./roster.ts";
import { Signer } from "./signer.ts";

/** The contents of `genesis.json`. */
export interface Genesis {
  version: number;
  name: string;
  test: boolean;
  decimals: number;
  epoch: number;
  validators: { name: string; key: Address }[];
  parameters: {
    skew_ms: number;
    delay_ms: number;
    checkpoint_turn_ms: number;
    checkpoint_bytes: number;
    chunk_accounts: number;
    reserve: Decimal;
  };
  supply: Decimal;
  state: { transfers: number; accounts: number; manifest: Hex };
  /** What people call the money, such as "USD". */
  asset?: string;
}

/** The depth of an account with no stake, and what each reserve in its stake adds. */
const BASE_DEPTH = 16;
/** The depth beyond which a stake buys nothing. */
const MAX_DEPTH = 4096;
/** The version of the rules that brought in lanes. */
const THAWS = 1;
/** The one from which a roster can change keys. */
const LINEUPS = 2;
const CHECKS_AT_ONCE = 8;
const WRONG_SIGNATURE = "a signature is wrong, or was made for another network";

/** What an account has staked, and what that has bought. */
export interface Stake {
  amount: bigint;
  /** How many of its transfers one round trip can confirm. */
  depth: number;
}

/** One validator's signature on the bytes of a statement. */
export interface Claim {
  signer: number;
  statement: Uint8Array;
  signature: Hex;
}

/** Who holds a seat. Its `generation` is how many keys the seat had before. */
interface Holder {
  key: Address;
  signer: Signer;
  generation: number;
}

export class Network {
  readonly genesis: Genesis;
  /** The hash of the genesis. Every signature covers it. */
  readonly id: Hex;
  /** How many signatures are final. */
  readonly quorum: number;
  /** How many validators may lie. */
  readonly faults: number;
  /** The holders of the seats, by the number of each roster that has changed any. */
  readonly #committees = new Map<number, Holder[]>();
  readonly #rosters: ProvedRoster[] = [];
  /** Each store that keeps the rosters, with the reading of those that it had. */
  readonly #stores = new Map<Store, Promise<void>>();
  /** The checks that `quickly` has put off, while its function runs. */
  #putOff?: (() => Promise<boolean>)[];
  /** The newest roster that is known to be open. */
  #open: { number: number; id: Hex; protocol: number };

  /** Checks `genesis` and, if `id` is given, that it is the genesis of that network. */
  constructor(genesis: Genesis, id?: Hex) {
    demand(genesis?.version === 1, "this version of the genesis is unknown");
    this.genesis = genesis;
    this.id = judge(() => bytesToHex(hash("genesis", genesisBytes(genesis))));
    demand(id === undefined || id === this.id, "this is the genesis of another network");
    const addresses = genesis.validators.map(({ key }) => key);
    const keys = addresses.map(addressBytes);
    this.#committees.set(
      0,
      addresses.map((key) => holder(key, 0)),
    );
    demand(addresses.length >= 4 && addresses.length <= 1024, "a committee has 4 to 1,024 validators");
    demand(new Set(addresses).size === addresses.length, "a validator is listed twice");
    demand(!keys.some(isWeak), "a validator's key has small order");
    demand(genesis.decimals <= 18, "amounts have at most 18 decimals");
    demand(
      /^[A-Za-z0-9]{0,12}$/.test(genesis.asset ?? ""),
      "an asset's name is at most 12 letters and digits",
    );
    // The epoch's high half is the version of the rules.
    this.#open = { number: 0, id: this.id, protocol: Math.floor(genesis.epoch / 2 ** 32) };
    this.faults = Math.floor((addresses.length - 1) / 3);
    this.quorum = addresses.length - this.faults;
  }

  /** Whether a frozen account is known to be able to open a new lane. `client.canThaw()` asks, if this is false. */
  get canThaw(): boolean {
    return this.#open.protocol >= THAWS;
  }

  /** Whether it takes the place of another network. Its accounts then have a past, of which its ledger has no trace. */
  get isFoundedAgain(): boolean {
    return this.genesis.epoch >= LINEUPS * 2 ** 32 && this.genesis.epoch % 2 === 1;
  }

  /** The number of the newest roster that is known to be open. The genesis is roster 0. */
  get roster(): number {
    return this.#open.number;
  }

  /** The number of the newest committee that is known, which is that of the last roster to change a key. */
  get committee(): number {
    return [...this.#committees.keys()].pop()!;
  }

  /** For each committee, newest first: how many keys each seat had had before. */
  get generations(): number[][] {
    return [...this.#committees.values()].reverse().map((all) => all.map((it) => it.generation));
  }

  /** Takes in the rosters that `store` has, and from now on saves there those that change a key. Wallets and tills do this. */
  keepRosters(store: Store): Promise<void> {
    const load = async () => {
      // Each is saved after those before it.
      for (let number = 1; ; number++) {
        const saved = await store.read(`${this.id}/rosters`, `${number}`);
        if (saved === undefined) return this.#saveTo(store);
        this.follow([saved as ProvedRoster]);
      }
    };
    // They are only a copy, and gateways have them too.
    if (!this.#stores.has(store))
      this.#stores.set(
        store,
        load().catch(() => {}),
      );
    return this.#stores.get(store)!;
  }

  /** Resolves once every store's rosters have been taken in. */
  async loaded(): Promise<void> {
    await Promise.all(this.#stores.values());
  }

  /** Resolves once every store has the rosters, or has failed to save them. */
  async saved(): Promise<void> {
    await Promise.allSettled([...this.#stores.keys()].map((store) => this.#saveTo(store)));
  }

  async #saveTo(store: Store): Promise<void> {
    for (const proved of this.#rosters.slice(0, this.committee))
      await store.create(`${this.id}/rosters`, `${proved.roster.number}`, proved);
  }

  /** Verifies and takes in the `rosters` of a gateway or of `rosters.json`. Those that it has already are passed over. */
  follow(rosters: ProvedRoster[]): void {
    judge(() => {
      for (const { roster, turn, step, signatures, committee = 0 } of rosters) {
        const { number, previous, protocol } = roster;
        if (number <= this.roster) continue;
        const isNext = number === this.roster + 1 && previous === this.#open.id;
        demand(
          isNext && protocol >= this.#open.protocol && step === "open",
          "this is not the next open roster",
        );
        demand(committee === this.committee, "only the committee in office chooses a roster");
        const id = rosterId(roster);
        const statement = openingBallot(id, turn, committee);
        const claims = signatures.map(({ signer, signature }) => ({ signer, statement, signature }));
        this.verifyQuorum("lantern/ballot", claims, committee);
        this.#seat(roster);
        this.#open = { number, id, protocol };
        this.#rosters.push(withoutPadding({ roster, turn, step, signatures, committee }));
      }
    });
  }

  /** Forms the committee of the next `roster`, if that changes a key. */
  #seat({ number, descriptors }: Roster): void {
    const holders = [...this.#committees.get(this.committee)!];
    const used = new Set([...this.#committees.values()].flat().map(({ key }) => key));
    let changed = 0;
    for (const { seat, member } of descriptors) {
      const [key, before] = [toAddress(addressBytes(member.key)), holders[seat]];
      demand(before, "a seat is not in the committee");
      if (key === before.key) continue;
      demand(!used.has(key) && !isWeak(addressBytes(key)), "a new key has had a seat, or has small order");
      demand(++changed <= this.faults && this.#open.protocol >= LINEUPS, "it changes too many keys");
      holders[seat] = holder(key, before.generation + 1);
      used.add(key);
    }
    if (changed > 0) this.#committees.set(number, holders);
  }

  /** What is signed for `statement`, on this network and no other. */
  message(statement: Uint8Array): Uint8Array {
    return join(hex(this.id, 32), statement);
  }

  /** Checks a quorum of claims. Signers come in rising order, so that none can count twice. */
  verifyQuorum(domain: string, claims: Claim[], committee = 0): void {
    demand(claims.length >= this.quorum, "fewer than a quorum of validators signed it");
    let previous = -1;
    for (const claim of claims) {
      this.verifyClaim(domain, claim, committee);
      demand(claim.signer > previous, "the signers are out of order, or one is repeated");
      previous = claim.signer;
    }
  }

  /** The same for what they say of the present. Only the newest committee may, since retired keys can fall into any hands. */
  verifyFresh(domain: string, claims: Claim[], committee = 0): void {
    this.#holders(committee);
    demand(committee === this.committee, "it is signed by validators whose keys have since changed");
    this.verifyQuorum(domain, claims, committee);
  }

  /** Checks a claim that names no committee, and says which of its seat's keys signed it. */
  generationOf(domain: string, { signer, statement, signature }: Claim): number {
    const signed = [underDomain(domain, this.message(statement)), hex(signature, 64)] as const;
    const holders = new Set([...this.#committees.values()].reverse().map((all) => all[signer]));
    demand(Number.isInteger(signer) && !holders.has(undefined), "a signer is not in the committee");
    const found = [...holders].find((it) => it!.signer.signed(...signed));
    demand(found, WRONG_SIGNATURE);
    return found.generation;
  }

  #holders(committee: number): Holder[] {
    const holders = this.#committees.get(committee);
    if (!holders) throw new UnknownCommittee();
    return holders;
  }

  verifyClaim(domain: string, { signer, statement, signature }: Claim, committee = 0): void {
    const member = Number.isInteger(signer) && this.#holders(committee)[signer]?.signer;
    demand(member, "a signer is not in the committee");
    const signed = [underDomain(domain, this.message(statement)), hex(signature, 64)] as const;
    if (this.#putOff) this.#putOff.push(() => member.signedSoon(...signed));
    else demand(member.signed(...signed), WRONG_SIGNATURE);
  }

  /**
   * What `verify` returns, such as `() => verifyReceipt(network, receipt)`, but sooner in a browser. Validators' signatures
   * are checked only afterwards, so **`verify` must do nothing but verify and return.**
   */
  async quickly<T>(verify: () => T): Promise<T> {
    const checks: (() => Promise<boolean>)[] = [];
    let result: T;
    this.#putOff = checks;
    try {
      result = verify();
    } finally {
      this.#putOff = undefined;
    }
    // Each forged signature takes the slow check, so a liar must not get them all checked.
    while (checks.length > 0) {
      const verdicts = await Promise.all(checks.splice(0, CHECKS_AT_ONCE).map((check) => check()));
      demand(verdicts.every(Boolean), WRONG_SIGNATURE);
    }
    return result;
  }

  /** The depth of an account whose stake address holds `stake`. With no reserve, depth is free. */
  depth(stake: bigint): number {
    const reserve = BigInt(this.genesis.parameters.reserve);
    if (reserve === 0n) return MAX_DEPTH;
    return Math.min(BASE_DEPTH * (1 + Number(stake / reserve)), MAX_DEPTH);
  }

  /** What it costs to raise `stake` to `depth`, or to the greatest depth if that is less. It is whole reserves. */
  priceOfDepth(stake: Stake, depth: number): bigint {
    const lacking = Math.max(0, Math.min(depth, MAX_DEPTH) - stake.depth);
    return BigInt(Math.ceil(lacking / BASE_DEPTH)) * BigInt(this.genesis.parameters.reserve);
  }

  /** From what a person wrote, such as "12.50", to the smallest unit. Never rounds. */
  parseAmount(input: string): bigint {
    const { decimals } = this.genesis;
    const [, whole, fraction = ""] = /^(\d+)(?:\.(?=\d)(\d*?)0*)?$/.exec(input.trim()) ?? [];
    if (whole === undefined || fraction.length > decimals) {
      const message = `Write the amount in digits, with at most ${decimals} after the point.`;
      throw new LanternError("amount", { message });
    }
    return checkAmount(BigInt(whole + fraction.padEnd(decimals, "0")));
  }

  /** From the smallest unit to what a person reads. Zeros after the second decimal are left out. */
  formatAmount(amount: bigint | Decimal): string {
    const { decimals } = this.genesis;
    const digits = String(amount).padStart(decimals + 1, "0");
    const fraction = digits.slice(digits.length - decimals).replace(/^(\d\d\d*?)0*$/, "$1");
    return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${fraction}`;
  }

  /** An amount with the asset's name, such as "12.50 USD". */
  formatMoney(amount: bigint | Decimal): string {
    return `${this.formatAmount(amount)} ${this.genesis.asset ?? ""}`.trim();
  }
}

function holder(address: Address, generation: number): Holder {
  const key = addressBytes(address);
  return { key: toAddress(key), signer: new Signer(key), generation };
}

export function checkAmount(amount: bigint): bigint {
  if (typeof amount === "bigint" && amount > 0n && amount < 1n << 64n) return amount;
  const message = amount > 0n ? undefined : "The amount must be more than zero.";
  throw new LanternError("amount", { message });
}

function genesisBytes(genesis: Genesis): Uint8Array {
  const { parameters, state } = genesis;
  return join(
    u16(genesis.version),
    text(genesis.name),
    bool(genesis.test),
    u8(genesis.decimals),
    u64(genesis.epoch),
    list(genesis.validators, ({ name, key }) => join(text(name), addressBytes(key))),
    u64(parameters.skew_ms),
    u64(parameters.delay_ms),
    u64(parameters.checkpoint_turn_ms),
    u64(parameters.checkpoint_bytes),
    u32(parameters.chunk_accounts),
    decimal(parameters.reserve, 8),
    decimal(genesis.supply, 8),
    u64(state.transfers),
    u64(state.accounts),
    hex(state.manifest, 32),
    utf8ToBytes(genesis.asset ?? ""),
  );
}
