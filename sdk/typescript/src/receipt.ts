// Receipts: what a merchant hands goods over on. One verifies offline, against the committee alone.
//
// A vote accepts a prefix of each run of a batch. A transfer is certified once a quorum of votes on one
// batch covers it.

import { bytesToHex } from "@noble/hashes/utils.js";
import { hex, join, list, u16, u32, u64, type Hex } from "./bytes.ts";
import { climb, hash } from "./crypto.ts";
import { demand, judge } from "./errors.ts";
import type { Network } from "./network.ts";
import { transferBytes, type Transfer } from "./transfer.ts";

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

/** A transfer, and where it lies in a batch. */
export interface Inclusion {
  transfer: Transfer;
  run: number;
  offset: number;
  prior: Hex;
  leaf: number;
  path: Hex[];
}

/** The proof that one transfer is final. It is plain JSON, so store it and pass it on as it is. */
export interface Receipt {
  inclusion: Inclusion;
  certificate: Certificate;
}

/** Receipts from one batch, with their certificate written once. */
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
    inclusions.forEach((inclusion) => checkInclusion(network, inclusion, certificate));
    checkVotes(network, certificate);
    return inclusions.map((inclusion) => ({ inclusion, certificate }));
  });
}

function checkInclusion(network: Network, inclusion: Inclusion, { header, votes }: Certificate): void {
  const { transfer, run, offset, prior, leaf, path } = inclusion;
  const running = hash("run", hex(prior, 32), hash("transfer", transferBytes(transfer)));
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
