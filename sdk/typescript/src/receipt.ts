// Receipts: what a merchant hands goods over on. One verifies offline, against the committee alone.
//
// A vote accepts a prefix of each run of a batch. A transfer is certified once a quorum of votes on one
// batch covers it. A receipt holds its run from the start, so it settles whatever the validators have forgotten.

import { bytesToHex } from "@noble/hashes/utils.js";
import { hex, join, list, u16, u32, u64, type Hex } from "./bytes.ts";
import { climb, hash } from "./crypto.ts";
import { demand, judge } from "./errors.ts";
import type { Network } from "./network.ts";
import { transferBytes, type Transfer } from "./transfer.ts";

const MAX_RUN = 4096;

export interface Vote {
  voter: number;
  /** The runs that it did not accept whole, in rising order. */
  shortfalls: { run: number; accepted: number }[];
  signature: Hex;
}

export interface Certificate {
  header: { issued: number; leaves: number; root: Hex; seal: Hex };
  votes: Vote[];
}

/** An earlier transfer of a run. Its sender and sequence follow from its place. */
export type Predecessor = Pick<Transfer, "recipient" | "amount" | "reference">;

/** A transfer, those before it in its run, and where it lies in a batch. */
export interface Inclusion {
  transfer: Transfer;
  run: number;
  earlier: Predecessor[];
  leaf: number;
  path: Hex[];
}

/** The proof that one transfer is final. It is plain JSON, so store it and pass it on as it is. */
export interface Receipt {
  inclusion: Inclusion;
  certificate: Certificate;
}

/**
 * Receipts from one batch, with their certificate and each run written once. An inclusion that follows another of
 * its run lists as `earlier` only the transfers between the two, so take receipts from `verifyBundle`, not from here.
 */
export interface Bundle {
  inclusions: Inclusion[];
  certificate: Certificate;
}

/** Checks `receipt`, and returns the transfer that it proves. Whether that is the right one is up to you. */
export function verifyReceipt(network: Network, receipt: Receipt): Transfer {
  judge(() => verifyBundle(network, { inclusions: [receipt.inclusion], certificate: receipt.certificate }));
  return receipt.inclusion.transfer;
}

/** Checks `bundle`, and returns each receipt on its own. */
export function verifyBundle(network: Network, bundle: Bundle): Receipt[] {
  return judge(() => {
    const { inclusions, certificate } = bundle;
    checkVotes(network, certificate);

    let run = new Run();
    return inclusions.map((inclusion, at) => {
      const previous = inclusions[at - 1];
      if (!(previous?.run === inclusion.run && previous.leaf < inclusion.leaf)) run = new Run();
      const offset = run.extend(inclusion);
      checkInclusion(network, inclusion, offset, run.hash, certificate);
      return { inclusion: run.complete(inclusion, offset), certificate };
    });
  });
}

/** A run, as far as a bundle has given it. */
class Run {
  hash: Uint8Array = new Uint8Array(32);
  #transfers: Predecessor[] = [];

  /** Adds the transfers that `inclusion` lists, and then its own. Returns the offset of that. */
  extend({ transfer, earlier }: Inclusion): number {
    demand(Array.isArray(earlier), "expected a list");
    demand(this.#transfers.length + earlier.length < MAX_RUN, "a run is too long");

    const first = transfer.sequence - earlier.length;
    earlier.forEach((rest, at) => this.#push({ ...rest, sender: transfer.sender, sequence: first + at }));
    this.#push(transfer);
    return this.#transfers.length - 1;
  }

  /** `inclusion`, with all that comes before its `offset`. */
  complete(inclusion: Inclusion, offset: number): Inclusion {
    if (inclusion.earlier.length === offset) return inclusion;

    // Copied only when it is read, or the receipts of one long run would take memory for the square of its length.
    const transfers = this.#transfers;
    return {
      ...inclusion,
      get earlier() {
        return transfers.slice(0, offset);
      },
    };
  }

  #push(transfer: Transfer): void {
    const { recipient, amount, reference } = transfer;
    this.hash = hash("run", this.hash, hash("transfer", transferBytes(transfer)));
    this.#transfers.push({ recipient, amount, reference });
  }
}

function checkInclusion(
  network: Network,
  { run, leaf, path }: Inclusion,
  offset: number,
  running: Uint8Array,
  { header, votes }: Certificate,
): void {
  const root = climb(join(u16(run), u16(offset), running), leaf, header.leaves, path);
  demand(bytesToHex(root) === header.root, "the transfer is not the one that the validators signed");
  const covers = (vote: Vote) => vote.shortfalls.every((it) => it.run !== run || offset < it.accepted);
  demand(votes.filter(covers).length >= network.quorum, "fewer than a quorum of validators accepted it");
}

function checkVotes(network: Network, { header, votes }: Certificate): void {
  const start = join(
    u64(network.genesis.epoch),
    u64(header.issued),
    u32(header.leaves),
    hex(header.root, 32),
    hex(header.seal, 32),
  );
  const claims = votes.map(({ voter, shortfalls, signature }) => {
    const inOrder = shortfalls.every(({ run }, at) => run < (shortfalls[at + 1]?.run ?? header.leaves));
    demand(inOrder, "a vote's shortfalls are out of order");
    const end = list(shortfalls, ({ run, accepted }) => join(u16(run), u16(accepted)));
    return { signer: voter, statement: join(start, end), signature };
  });
  network.verifyQuorum("lantern/vote", claims);
}
