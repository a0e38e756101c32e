// A ledger and gateways in one process, for the faults that a real network will not produce on demand.
// The ledger keeps every transfer that it ever saw signed, so a test can see an equivocation.

import { bytesToHex } from "@noble/hashes/utils.js";
import { EventEmitter } from "node:events";
import type { IncomingMessage, ServerResponse } from "node:http";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { addressBytes } from "../../src/address.ts";
import { bool, decimal, hex, join, u16, u32, u64 } from "../../src/bytes.ts";
import { hash } from "../../src/crypto.ts";
import { creditsBytes, creditsId } from "../../src/gaps.ts";
import {
  transferId,
  type Key,
  type Network,
  type Receipt,
  type SignedTransfer,
  type Transfer,
} from "../../src/index.ts";
import { baseOf, firstOf, laneOf } from "../../src/lane.ts";
import type { LaneProof, Query, ReadProof } from "../../src/read.ts";
import { quietLeaf, type QuietProof, type QuietQuery } from "../../src/read-quiet.ts";
import { gatewayRank } from "../../src/retry.ts";
import type { Bundle } from "../../src/receipt.ts";
import { serve } from "./harness.ts";
import { alice, bob, key, network } from "./vectors.ts";

export const OPENING = 500_000n;
const RESERVE = BigInt(network.genesis.parameters.reserve);
const keys: Key[] = [];
const sum = (all: Transfer[]) => all.reduce((total, { amount }) => total + BigInt(amount), 0n);
const quorumOf = ({ quorum }: Network) =>
  Array.from({ length: quorum }, (_, id) => (keys[id] ??= key(id + 1)));

export class Ledger extends EventEmitter {
  readonly seen = new Map<string, SignedTransfer>();
  readonly receipts: Receipt[] = [];
  /** Whether transfers are only locked, as when no quorum can be reached. */
  stalled = false;
  /** How many payments had settled at each read, by the root that was signed. */
  readonly #reads = new Map<string, number>();
  /** Whether reads say that they may have left a contested transfer out. */
  undecided = false;

  get transfers(): Transfer[] {
    return this.receipts.map(({ inclusion }) => inclusion.transfer);
  }

  /** How many transfers were signed for a slot that already had one. */
  get equivocations(): number {
    const slots = [...this.seen.values()].map(({ transfer }) => `${transfer.sender}/${transfer.sequence}`);
    return slots.length - new Set(slots).size;
  }

  /** The rows of `account` by their lanes, lowest first. */
  rows(account: string) {
    const sent = this.transfers.filter(({ sender }) => sender === account);
    const opening = [alice.address, bob.address].includes(account) ? OPENING : 0n;
    const credited = opening + sum(this.transfers.filter(({ recipient }) => recipient === account));
    const cuts = sent.filter((it) => baseOf(it) !== undefined).sort((a, b) => a.sequence - b.sequence);
    const starts = [
      { lane: 0, base: 0n },
      ...cuts.map((it) => ({ lane: laneOf(it.sequence), base: baseOf(it)! })),
    ];
    return starts.map(({ lane, base }, at) => {
      const own = sent.filter(({ sequence }) => laneOf(sequence) === lane);
      const [debited, end] = [base + sum(own), starts[at + 1]?.base ?? credited];
      return { lane, next: firstOf(lane) + own.length, debited, balance: end - debited };
    });
  }

  counters(account: string) {
    const { next, debited, balance } = this.rows(account).at(-1)!;
    return { next, credited: `${debited + balance}`, debited: `${debited}`, undecided: this.undecided };
  }

  receipt(sender: string, sequence: number): Receipt | undefined {
    return this.receipts.find(
      ({ inclusion: { transfer } }) => transfer.sender === sender && transfer.sequence === sequence,
    );
  }

  locks(account: string): SignedTransfer[] {
    return [...this.seen.values()].filter(
      ({ transfer }) => transfer.sender === account && !this.receipt(account, transfer.sequence),
    );
  }

  /** The receipt, or the code of a problem. */
  submit(signed: SignedTransfer): Receipt | string {
    const { transfer } = signed;
    this.seen.set(transferId(transfer), signed);
    const row = this.rows(transfer.sender).findLast(({ lane }) => lane <= laneOf(transfer.sequence))!;
    const base = baseOf(transfer);
    const settled = this.receipt(transfer.sender, transfer.sequence);
    if (settled)
      return transferId(settled.inclusion.transfer) === transferId(transfer) ? settled : "conflict";
    if (this.stalled || (base === undefined && transfer.sequence > row.next)) return "pending";
    if (base !== undefined && base < row.debited + RESERVE) return "conflict";
    if (BigInt(transfer.amount) > row.balance) return "insufficient_funds";
    const receipt = certify(transfer);
    this.receipts.push(receipt);
    this.emit("settled");
    return receipt;
  }

  deliver(receipt: Receipt) {
    const { sender, sequence } = receipt.inclusion.transfer;
    if (!this.receipt(sender, sequence)) this.receipts.push(receipt);
    return { state: "settled" };
  }

  read({ nonce, account }: Query, on = network): ReadProof {
    const counters = this.counters(account);
    const numbers = join(
      u64(counters.next),
      decimal(counters.credited, 16),
      decimal(counters.debited, 16),
      bool(counters.undecided),
    );
    const root = hash("leaf", hex(nonce, 16), addressBytes(account), numbers);
    this.#reads.set(bytesToHex(root), this.receipts.length);
    const readout = on.message(join(u32(1), root));
    const witnesses = quorumOf(on).map((key, signer) => ({
      signer,
      counters,
      path: [],
      signature: key.sign("lantern/readout", readout),
    }));
    return { leaf: 0, leaves: 1, witnesses };
  }

  readLane({ nonce, account, lane }: Query & { lane: number }, on = network): LaneProof {
    const rows = this.rows(account);
    const row = rows.find((it) => it.lane === lane) ?? { next: firstOf(lane), balance: 0n, debited: 0n };
    const counters = {
      lane_next: row.next,
      lane_balance: `${row.balance}`,
      lane_debited: `${row.debited}`,
      ...this.counters(account),
      paid: `${sum(this.transfers.filter(({ sender }) => sender === account))}`,
      held: `${rows.slice(0, -1).reduce((held, { balance }) => held + balance - RESERVE, 0n)}`,
    };
    return proveLane({ nonce, account, lane }, counters, on);
  }

  readQuiet(query: QuietQuery, agreed = "1"): QuietProof | "not_found" {
    const { next, credited, debited } = this.counters(query.account);
    const isAlike =
      next === query.next && debited === query.debited && BigInt(credited) >= BigInt(query.credited);
    if (!isAlike || this.locks(query.account).length > 0) return "not_found";
    const lineup = { committee: 0, hash: "00".repeat(32) };
    const result = join(new Uint8Array(34), u16(1), hash("leaf", quietLeaf(query)), decimal(agreed, 16));
    const witnesses = quorumOf(network).map((key, signer) => {
      return { signer, agreed, signature: key.sign("lantern/quiet", network.message(result)) };
    });
    return { lineup, leaf: 0, leaves: 1, path: [], witnesses };
  }

  credits(query: Parameters<typeof creditsId>[0]) {
    const root = query.roots[0]!;
    const places = query.slots.map(
      ({ sender, sequence }) => this.receipts.indexOf(this.receipt(sender, sequence)!) + 1 || null,
    );
    const statement = {
      asked: creditsId(query),
      numbering: "00".repeat(16),
      read: { root, place: this.#reads.get(root)! },
      places,
    };
    const message = network.message(creditsBytes(statement));
    return quorumOf(network).map((key, signer) => ({
      signer,
      statement,
      signature: key.sign("lantern/credits", message),
    }));
  }
}

/** A quorum's word that these are the `counters` of a lane. */
export function proveLane(
  { nonce, account, lane }: Query & { lane: number },
  counters: LaneProof["witnesses"][number]["counters"],
  on = network,
): LaneProof {
  const numbers = join(
    u64(counters.lane_next),
    decimal(counters.lane_balance, 8),
    decimal(counters.lane_debited, 16),
    u64(counters.next),
    ...[counters.credited, counters.debited, counters.paid].map((total) => decimal(total, 16)),
    decimal(counters.held, 8),
    bool(counters.undecided),
  );
  const root = hash("leaf", hex(nonce, 16), addressBytes(account), u16(lane), numbers);
  const witnesses = quorumOf(on).map((key, signer) => {
    return {
      signer,
      counters,
      path: [],
      signature: key.sign("lantern/lanes", on.message(join(u32(1), root))),
    };
  });
  return { leaf: 0, leaves: 1, witnesses };
}

export function certify(transfer: Transfer, on = network): Receipt {
  const { inclusions, certificate } = certifyRun([transfer], on);
  return { inclusion: inclusions[0]!, certificate };
}

/** A bundle of one whole run, whose length is a power of two. */
export function certifyRun(run: Transfer[], on = network): Bundle {
  let running: Uint8Array = new Uint8Array(32);
  let level = run.map((transfer, offset) => {
    running = hash("run", running, hex(transferId(transfer), 32));
    return hash("leaf", u16(0), u16(offset), running);
  });
  const paths = run.map((): string[] => []);
  for (let height = 0; level.length > 1; height++) {
    const below = level;
    for (const [leaf, path] of paths.entries()) path.push(bytesToHex(below[(leaf >> height) ^ 1]!));
    level = below.slice(below.length / 2).map((_, at) => hash("node", below[2 * at]!, below[2 * at + 1]!));
  }

  const [root, seal, issued, leaves] = [level[0]!, new Uint8Array(32), Date.now(), run.length];
  const ballot = join(u64(on.genesis.epoch), u64(issued), u32(leaves), root, seal, u32(0));
  const votes = quorumOf(on).map((key, voter) => ({
    voter,
    shortfalls: [],
    signature: key.sign("lantern/vote", on.message(ballot)),
  }));
  return {
    inclusions: run.map((transfer, leaf) => {
      return { transfer, run: 0, earlier: [], leaf, path: paths[leaf]!, first_path: [] };
    }),
    certificate: { header: { issued, leaves, root: bytesToHex(root), seal: bytesToHex(seal) }, votes },
  };
}

/** Turns the honest answer on `path` into the one that is sent. A string is the code of a problem. */
export type Twist = (answer: any, path: string) => unknown;

export function gateway(t: TestContext, ledger: Ledger, twist: Twist = (answer) => answer): Promise<string> {
  return serve(t, async (request, response) => {
    response.setHeader("access-control-allow-origin", "*").setHeader("access-control-allow-headers", "*");
    const url = new URL(request.url!.replace(/^\/salt\d+/, ""), "http://gateway");
    if (request.method === "OPTIONS") return response.end();
    // This gives no distance, so each keeps its place in the order, however it behaves.
    if (url.pathname === "/v1/pulse") return response.end("{}");
    if (url.pathname.endsWith("/payments")) return feed(ledger, url, response, twist);
    const answer = await twist(await route(ledger, url.pathname, request), url.pathname);
    if (typeof answer !== "string") return response.end(JSON.stringify(answer));
    const retry = !["conflict", "invalid", "not_found"].includes(answer);
    return response.writeHead(retry ? 202 : 400).end(JSON.stringify({ code: answer, detail: answer, retry }));
  });
}

/** `json`, with one more field, which is nested too deeply to be stored. */
export function padded(json: string): string {
  return json.replace('"certificate":{', `$&"padding":${"[".repeat(20_000)}${"]".repeat(20_000)},`);
}

/** These gateways, each with a path that it ignores, chosen so that `sender` asks them in the order given. */
export function inOrderFor(sender: string, urls: string[]): string[] {
  return urls.map((url, place) => {
    // Each takes its own share of the ranks, so that there is room for the next.
    for (let salt = 0; ; salt++) {
      const rank = gatewayRank(sender, `${url}/salt${salt}`);
      if (Math.floor((parseInt(rank.slice(0, 4), 16) / 0x10000) * urls.length) === place)
        return `${url}/salt${salt}`;
    }
  });
}

async function route(ledger: Ledger, path: string, request: IncomingMessage) {
  const [, , kind, account = "", , sequence] = path.split("/");
  if (kind === "transfers") return ledger.submit((await json(request)) as SignedTransfer);
  if (kind === "receipts") return ledger.deliver((await json(request)) as Receipt);
  if (path === "/v1/reads/credits") return ledger.credits((await json(request)) as any);
  if (path === "/v1/reads/lane") return ledger.readLane((await json(request)) as any);
  if (path === "/v1/reads/quiet") return ledger.readQuiet((await json(request)) as any);
  if (kind === "reads") return ledger.read((await json(request)) as Query);
  if (path.endsWith("/next"))
    return { next: ledger.counters(account).next, locked: ledger.locks(account).length > 0 };
  return sequence
    ? (ledger.receipt(account, Number(sequence)) ?? "not_found")
    : { locks: ledger.locks(account) };
}

function feed(ledger: Ledger, url: URL, response: ServerResponse, twist: Twist): void {
  const from = url.searchParams.get("cursor");
  let cursor = from === null ? ledger.receipts.length : Number(from) || 0;
  const send = () => {
    for (const { inclusion, certificate } of ledger.receipts.slice(cursor)) {
      const mine = url.pathname.includes(inclusion.transfer.recipient);
      const bundles = mine ? [{ inclusions: [inclusion], certificate }] : [];
      const event = twist({ bundles, cursor: `${++cursor}`, gap: false }, url.pathname);
      response.write(`: a comment\r\ndata: ${JSON.stringify(event)}\r\n\r\n`);
    }
  };
  response.writeHead(200, { "content-type": "text/event-stream" }).flushHeaders();
  ledger.on("settled", send);
  response.on("close", () => ledger.off("settled", send));
  send();
}

/** An indexer of `ledger`, whose pages hold two payments. `twist` sees each page. It shows single receipts only if told to. */
export function indexer(
  t: TestContext,
  ledger: Ledger,
  twist: Twist = (answer) => answer,
  hasReceipts = false,
): Promise<string> {
  return serve(t, async (request, response) => {
    response.setHeader("access-control-allow-origin", "*");
    const { pathname, searchParams } = new URL(request.url!, "http://indexer");
    if (pathname.endsWith("/opening")) return response.end(JSON.stringify(twist({ balance: "0" }, pathname)));
    const [, sender, sequence] = /accounts\/(.*)\/receipts\/(.*)/.exec(pathname) ?? [];
    const receipt = sender && ledger.receipt(sender, Number(sequence));
    if (receipt && hasReceipts) return response.end(JSON.stringify(receipt));
    if (pathname !== "/v1/transfers") return response.writeHead(404).end('{"code":"not_found"}');

    const all = ledger.receipts.filter(({ inclusion: { transfer } }) =>
      [transfer.sender, transfer.recipient].includes(searchParams.get("account")!),
    );
    const from = Number(searchParams.get("cursor"));
    const bundles = all
      .slice(from, from + 2)
      .map(({ inclusion, certificate }) => ({ inclusions: [inclusion], certificate }));
    const end = from + bundles.length;
    return response.end(
      JSON.stringify(twist({ bundles, cursor: `${end}`, more: end < all.length }, pathname)),
    );
  });
}
