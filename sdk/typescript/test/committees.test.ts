// Following rosters that give seats new keys.

import { hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Indexer, Network, ShortKeys, transferId, verifyReceipt } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { verifyRead } from "../src/read.ts";
import { decodeReceipt } from "../src/receipt-bytes.ts";
import { scratch, serve } from "./support/harness.ts";
import { vectors } from "./support/vectors.ts";

const { rosters, bad_rosters, receipts, bad_receipts, reads, short_keys, short, mixed_short } =
  vectors.committees;
const newest = receipts[2].json;
const { transfer } = newest.inclusion;

function knowing(count: number): Network {
  const network = new Network(vectors.genesis.json);
  network.follow(rosters.slice(0, count));
  return network;
}

test("only the committee in office chooses a roster, and only keys that have had no seat", () => {
  const network = knowing(3);
  for (const { name, json } of bad_rosters)
    assert.throws(() => network.follow([json]), { code: "invalid" }, name);
  assert.deepEqual([network.roster, network.committee], [3, 3]);
});

test("a receipt verifies for ever, and only by the keys that it names", () => {
  for (const { json, bytes } of receipts) {
    assert.deepEqual(decodeReceipt(hexToBytes(bytes)), json);
    verifyReceipt(knowing(3), json);
  }
  assert.throws(() => verifyReceipt(knowing(2), newest), /committee.*not known/);
  for (const bad of bad_receipts) assert.throws(() => verifyReceipt(knowing(3), bad), /a signature is wrong/);
});

test("a read counts only from the newest committee", () => {
  for (const [at, count] of [0, 2, 3].entries()) verifyRead(knowing(count), vectors.query, reads[at]);
  for (const old of reads.slice(0, 2))
    assert.throws(() => verifyRead(knowing(3), vectors.query, old), /keys have since changed/);
});

test("a till verifies offline the short receipts of each committee, and none whose signers never sat together", async (t) => {
  const [network, store] = [knowing(3), fileStore(scratch(t))];
  await assert.rejects(new ShortKeys(knowing(2)).learn(short_keys), /a signature is wrong/);
  await (await ShortKeys.open(network, store)).learn(short_keys);

  const reopened = await ShortKeys.open(knowing(0), store);
  assert.deepEqual([reopened.network.committee, reopened.seats], [3, 4]);
  for (const code of short) reopened.verify(code);
  assert.throws(() => reopened.verify(mixed_short), { code: "unknown_key" });
});

test("whatever short keys the signers' predecessors and successors certify", async () => {
  const keys = new ShortKeys(knowing(3));
  for (const list of [vectors.committees.hostile_short_keys, short_keys]) await keys.learn(list);
  assert.equal(keys.seats, 4);
  for (const code of short) keys.verify(code);
});

test("a client asks for the rosters when it is told to, or when a proof names newer keys", async (t) => {
  const server = (listed: unknown[], refuses: boolean) =>
    serve(t, async (request, response) => {
      const isRosters = request.url!.startsWith("/v1/rosters");
      response.statusCode = refuses && !isRosters && !request.url!.includes("committee=") ? 426 : 200;
      response.end(JSON.stringify(isRosters ? { rosters: listed } : newest));
    });
  const [gateway, indexer, hider] = await Promise.all([
    server(rosters, true),
    server(rosters, false),
    server([], false),
  ]);
  for (const count of [0, 2]) {
    assert.deepEqual(await new Client(knowing(count), [hider, gateway]).receipt(transfer), newest);
    assert.deepEqual(await new Client(knowing(count), [hider, gateway]).verify(newest), transfer);
    assert.deepEqual(await new Indexer(knowing(count), indexer).receipt(transferId(transfer)), newest);
  }
  await assert.rejects(new Client(knowing(0), [hider]).verify(newest), /committee.*not known/);
});
