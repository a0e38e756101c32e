// Receipts: what a merchant hands goods over on. One verifies offline, against the committee alone.
//
// A vote accepts a prefix of each run of a batch. A transfer is certified once a quorum of votes on one
// batch covers it. A receipt holds its run from the start, so it settles whatever the validators have forgotten.

import { hex, join, list, u16, u64, type Hex } from "./bytes.ts";
import { leavesBytes } from "./committee.ts";
import { hash, Tree } from "./crypto.ts";
import { demand, judge } from "./errors.ts";
import type { Network } from "./network.ts";
import { transferBytes, type Transfer } from "./transfer.ts";

const MAX_RUN = 4096;
const PREDECESSOR_FIELDS = 3;
const TRANSFER_FIELDS = 5;

export interface Vote {
  voter: number;
  /** The runs that it did not accept whole, in rising order. */
  shortfalls: { run: number; accepted: number }[];
  signature: Hex;
}

export interface Certificate {
  header: { issued: number; leaves: number; committee?: number; root: Hex; seal: Hex };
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
  /** The path of the run's first transfer, unless that is this one. */
  first_path: Hex[];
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
    checkVotes(network, bundle.certificate);
    const tree = new Tree(bundle.certificate.header.leaves);
    for (const run of byRun(bundle.inclusions)) checkRun(network, tree, run, bundle.certificate);
    return receiptsOf(bundle);
  });
}

/** Each receipt of a bundle that has already been verified. This checks nothing. */
export function receiptsOf({ inclusions, certificate }: Bundle): Receipt[] {
  return byRun(inclusions).flatMap((run) => {
    const [head] = run;
    const firstPath = head.earlier.length === 0 ? head.path : head.first_path;
    const transfers: Predecessor[] = [];

    return run.map((listed) => {
      const offset = transfers.push(...listed.earlier);
      transfers.push(predecessor(listed.transfer));
      if (listed === head) return { inclusion: head, certificate };

      // Copied only when it is read, or the receipts of one long run would take memory for the square of its length.
      const inclusion = {
        ...listed,
        first_path: firstPath,
        get earlier() {
          return transfers.slice(0, offset);
        },
      };
      return { inclusion, certificate };
    });
  });
}

/** A verified receipt without any field that verification ignored. Its payer may have padded it with such. */
export function withoutPadding({ inclusion, certificate }: Receipt): Receipt {
  const bare = bundleWithoutPadding({ inclusions: [inclusion], certificate });
  return { inclusion: bare.inclusions[0]!, certificate: bare.certificate };
}

/** The same for a verified bundle. A field that is nested deeply enough could not even be stored. */
export function bundleWithoutPadding({ inclusions, certificate: { header, votes } }: Bundle): Bundle {
  const { issued, leaves, committee, root, seal } = header;
  return {
    inclusions: inclusions.map(({ transfer, run, earlier, leaf, path, first_path }) => {
      return { transfer, run, earlier, leaf, path, first_path };
    }),
    certificate: {
      header: { issued, leaves, ...(committee ? { committee } : {}), root, seal },
      votes: votes.map(({ voter, shortfalls, signature }) => ({
        voter,
        shortfalls: shortfalls.map(({ run, accepted }) => ({ run, accepted })),
        signature,
      })),
    },
  };
}

/** Inclusions of which each continues the one before. */
type Run = [Inclusion, ...Inclusion[]];

function byRun(inclusions: Inclusion[]): Run[] {
  const runs: Run[] = [];
  inclusions.forEach((inclusion, at) => {
    const previous = inclusions[at - 1];
    if (previous && previous.run === inclusion.run && previous.leaf < inclusion.leaf)
      runs.at(-1)!.push(inclusion);
    else runs.push([inclusion]);
  });
  return runs;
}

function predecessor({ recipient, amount, reference }: Predecessor): Predecessor {
  return { recipient, amount, reference };
}

/** Validators refuse a transfer with any other field, so a receipt that had one could never be delivered. */
function demandFields(value: object, count: number): void {
  demand(Object.keys(value).length === count, "a transfer has an unknown field");
}

function checkRun(network: Network, tree: Tree, inclusions: Run, { header, votes }: Certificate): void {
  const { run } = inclusions[0];
  const accepted = votes.map((vote) => vote.shortfalls.find((it) => it.run === run)?.accepted ?? MAX_RUN);
  const checkPath = (data: Uint8Array, leaf: number, path: Hex[]) => {
    const root = tree.climb(data, leaf, path);
    demand(root === header.root, "the transfer is not the one that the validators signed");
  };

  // What each leaf of the run holds, as far as it has been given.
  const leaves: Uint8Array[] = [];
  let running: Uint8Array = new Uint8Array(32);
  const extend = (transfer: Transfer) => {
    running = hash("run", running, hash("transfer", transferBytes(transfer)));
    leaves.push(join(u16(run), u16(leaves.length), running));
  };

  inclusions.forEach(({ transfer, earlier, leaf, path, first_path }, at) => {
    demand([earlier, path, first_path].every(Array.isArray), "expected a list");
    const offset = leaves.length + earlier.length;
    demand(offset < MAX_RUN, "a run is too long");

    earlier.forEach((rest, place) => {
      demandFields(rest, PREDECESSOR_FIELDS);
      const sequence = transfer.sequence - earlier.length + place;
      extend({ ...predecessor(rest), sender: transfer.sender, sequence });
    });
    demandFields(transfer, TRANSFER_FIELDS);
    extend(transfer);

    checkPath(leaves[offset]!, leaf, path);
    if (at === 0 && offset > 0) checkPath(leaves[0]!, leaf - offset, first_path);
    else demand(first_path.length === 0, "a Merkle path is too long");

    const covering = accepted.filter((length) => offset < length).length;
    demand(covering >= network.quorum, "fewer than a quorum of validators accepted it");
  });
}

function checkVotes(network: Network, { header, votes }: Certificate): void {
  demand(votes.length <= network.genesis.validators.length, "there are more votes than validators");
  const start = join(
    u64(network.genesis.epoch),
    u64(header.issued),
    leavesBytes(header),
    hex(header.root, 32),
    hex(header.seal, 32),
  );
  const claims = votes.map(({ voter, shortfalls, signature }) => {
    const inOrder = shortfalls.every(({ run }, at) => run < (shortfalls[at + 1]?.run ?? header.leaves));
    demand(inOrder, "a vote's shortfalls are out of order");
    const end = list(shortfalls, ({ run, accepted }) => join(u16(run), u16(accepted)));
    return { signer: voter, statement: join(start, end), signature };
  });
  network.verifyQuorum("lantern/vote", claims, header.committee);
}
