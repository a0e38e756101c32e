// The validators' keys for short receipts, and verifying with them (docs/protocol.md, "Short receipts").

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex, join, u64, type Hex } from "./bytes.ts";
import { hintsCode, parseHints, parseShortReceipt, settledBytes, type Settled } from "./code.ts";
import { demand, judge, LanternError } from "./errors.ts";
import type { Network } from "./network.ts";
import type { Store } from "./outbox.ts";

const SIGNING = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSING = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/** An honest validator has one key. A liar could certify them without end. */
const KEYS_PER_SEAT = 2;

/** A key, as a gateway or `short-keys.json` lists it. */
export interface CertifiedKey {
  signer: number;
  statement: { epoch: number; key: Hex; possession: Hex };
  signature: Hex;
}

type KeyPoint = typeof bls.G2.Point.BASE;

interface Checked {
  signer: number;
  key: Hex;
  /** How many keys the seat had before the one that certified it. It is left out if none. */
  generation?: number;
  point?: KeyPoint;
}

/** Keys that have been checked against one network's committees. */
export class ShortKeys {
  readonly network: Network;
  readonly #seats: Checked[][];
  #store?: Store;

  /** It has no keys, and saves none. */
  constructor(network: Network) {
    this.network = network;
    this.#seats = network.genesis.validators.map(() => []);
  }

  /** The keys that were saved in `store`, where it saves each that it learns. They are not checked again. */
  static async open(network: Network, store: Store): Promise<ShortKeys> {
    const keys = new ShortKeys(network);
    keys.#store = store;
    await network.keepRosters(store);
    for (const name of await store.list(keys.#folder))
      keys.#add((await store.read(keys.#folder, name)) as Checked);
    return keys;
  }

  /** How many of the newest committee it has a key of. */
  get seats(): number {
    return this.#inOffice.filter((keys) => keys.length > 0).length;
  }

  /** Checks and adds those of `keys` that are new. If any of those is invalid, it adds none. */
  async learn(keys: CertifiedKey[]): Promise<void> {
    for (const checked of judge(() => this.#check(keys))) {
      if (!this.#wants(checked)) continue;
      const { signer, key, generation } = checked;
      const [name, saved] = [`${signer}-${key.slice(0, 64)}`, { signer, key }];
      if (generation)
        await this.#store?.create(this.#folder, `${name}-${generation}`, { ...saved, generation });
      else await this.#store?.create(this.#folder, name, saved);
      this.#add(checked);
    }
  }

  /** The `keys` for the link of the sale with this `reference`. A payer who passes them on gets a receipt that these verify. */
  hints(reference: Hex): string {
    return hintsCode(this.#inOffice.map(([first]) => (first ? hint(first.key, hex(reference, 16)) : 0)));
  }

  /**
   * What a short receipt proves. You must still see that it pays for this sale, and only once, as a `Till` does. With a
   * till's `hints`, only the keys that those name count.
   */
  verify(code: string, hints?: string): Settled {
    const { network } = this;
    const { settled, signature, signers } = parseShortReceipt(code);
    const { epoch, transfer } = settled;
    const isOurs = epoch === network.genesis.epoch && signers.length === this.#seats.length;
    demand(isOurs, "it is from another committee");
    demand(signers.filter(Boolean).length >= network.quorum, "fewer than a quorum of validators signed it");

    const [sum, wanted] = [hex(signature, 48), hints === undefined ? undefined : parseHints(hints)];
    const isWanted = ({ signer, key }: Checked) =>
      !wanted || wanted[signer] === hint(key, hex(transfer.reference, 16));
    // It names no committee. But its signers must all have sat in one, since each has liars of its own.
    // A later key of a seat may have the same hint, by chance or by choice. So each committee that fits is tried.
    const fitting = new Map<string, Checked[]>();
    for (const generations of network.generations) {
      const named = this.#of(generations).flatMap((keys, seat) =>
        signers[seat] ? [keys.find(({ key }) => hint(key, sum) === signers[seat])] : [],
      );
      if (named.every((it): it is Checked => it !== undefined && isWanted(it)))
        fitting.set(named.map((it) => it.key).join(), named);
    }
    if (fitting.size === 0) throw new LanternError("unknown_key");

    return judge(() => {
      const statement = network.message(settledBytes(settled));
      const message = bls.shortSignatures.hash(join(utf8ToBytes("lantern/settled"), statement), SIGNING);
      const pointOf = (it: Checked) => (it.point ??= bls.G2.Point.fromBytes(hex(it.key, 96)));
      const sumOf = (keys: Checked[]) => keys.map(pointOf).reduce((a, b) => a.add(b));
      const isSigned = [...fitting.values()].some((it) =>
        bls.shortSignatures.verify(sum, message, sumOf(it)),
      );
      demand(isSigned, "it was altered, or is from another network");
      return settled;
    });
  }

  get #folder(): string {
    return `${this.network.id}/short-keys/${this.network.genesis.epoch}`;
  }

  /** The keys of the committee whose seats are at these `generations`. */
  #of(generations: number[]): Checked[][] {
    return this.#seats.map((keys, seat) =>
      keys.filter(({ generation = 0 }) => generation === generations[seat]),
    );
  }

  get #inOffice(): Checked[][] {
    return this.#of(this.network.generations[0]!);
  }

  #wants({ signer, key, generation = 0 }: Checked): boolean {
    const known = this.#seats[signer]!.filter((it) => (it.generation ?? 0) === generation);
    return known.length < KEYS_PER_SEAT && known.every((it) => it.key !== key);
  }

  #add(checked: Checked): void {
    if (this.#wants(checked)) this.#seats[checked.signer]!.push(checked);
  }

  #check(keys: CertifiedKey[]): Checked[] {
    const newest = this.network.generations[0]!;
    const holders = newest.reduce((sum, generation) => sum + generation + 1, 0);
    demand(keys.length <= KEYS_PER_SEAT * holders, "it lists too many keys");
    // One of a seat's keys may certify another's short key, so only a signature shows whether that is news.
    const news = keys.filter(
      ({ signer, statement: { key } }) => newest[signer] !== 0 || this.#wants({ signer, key }),
    );
    const proofs = news.flatMap(({ signer, statement: { epoch, key, possession }, signature }) => {
      demand(epoch === this.network.genesis.epoch, "a key is for another committee");
      const statement = join(u64(epoch), hex(key, 96), hex(possession, 48));
      const generation = this.network.generationOf("lantern/short-key", { signer, statement, signature });
      if (!this.#wants({ signer, key, generation })) return [];
      const point = bls.G2.Point.fromBytes(hex(key, 96));
      demand(!point.is0(), "a key is the identity");
      return [{ signer, key, generation, point, possession }];
    });
    demand(proofs.length === 0 || arePossessed(proofs), "a key has no proof of possession");
    return proofs;
  }
}

/** Checks all the proofs in one equation. Each has a random weight, so that false ones cannot cancel. */
function arePossessed(proofs: { key: Hex; point: KeyPoint; possession: Hex }[]): boolean {
  let sum = bls.G1.Point.ZERO;
  const pairs = proofs.map(({ key, point, possession }) => {
    const weight = bytesToNumberLE(randomBytes(16)) + 1n;
    sum = sum.add(bls.G1.Point.fromBytes(hex(possession, 48)).multiplyUnsafe(weight));
    return { g1: bls.shortSignatures.hash(hex(key, 96), POSSESSING).multiplyUnsafe(weight), g2: point };
  });
  const product = bls.pairingBatch([...pairs, { g1: sum.negate(), g2: bls.G2.Point.BASE }]);
  return bls.fields.Fp12.eql(product, bls.fields.Fp12.ONE);
}

function hint(key: Hex, salt: Uint8Array): number {
  const [low, high] = sha256(join(utf8ToBytes("lantern/key-hint"), hex(key, 96), salt));
  return low! | (high! << 8) || 1;
}
