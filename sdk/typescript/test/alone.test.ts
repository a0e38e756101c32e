// A wallet that alone has used its key pays on its last read, and a gateway that lies about that cannot make it wrong.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { verifyQuietRead, type QuietProof } from "../src/read-quiet.ts";
import { gateway, Ledger, OPENING } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

/** A payment of this amount, with no reference. */
const plain = (number: number) => ({ ...order(number), reference: undefined });

/** The `phone` has paid order 1, and is opened anew for each call. `ways.glance` replaces the gateway's answer to one. */
async function setUp(t: TestContext) {
  const [ledger, paths, ways] = [new Ledger(), [] as string[], {} as { glance?: unknown; quiet?: unknown }];
  const url = await gateway(t, ledger, (answer, path) => {
    if (path !== "/v1/rosters") paths.push(path.split("/").at(-1)!);
    return (path.endsWith("/next") && ways.glance) || (path.endsWith("/quiet") && ways.quiet) || answer;
  });
  const device = (folder = scratch(t)) => {
    return () => new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, fileStore(folder));
  };
  const [phone, laptop] = [device(), device()];
  await phone().pay(order(1));
  paths.length = 0;
  return { ledger, paths, ways, phone, laptop };
}

test("a wallet that is opened anew pays with no read, and shows its balance after one", async (t) => {
  const { ledger, paths, phone } = await setUp(t);
  for (const number of [2, 3]) await phone().pay(plain(number));
  assert.deepEqual(paths.splice(0), ["next", "transfers", "next", "transfers"]);
  assert.equal((await phone().refresh()).amount, BigInt(ledger.rows(alice.address)[0]!.balance));
  assert.deepEqual(paths, ["lane"]);
});

test("it reads if the last read does not cover the sum, or the gateway gives no glance", async (t) => {
  const { ledger, paths, ways, phone } = await setUp(t);
  await assert.rejects(phone().pay({ ...plain(2), amount: OPENING }), { code: "insufficient_funds" });
  assert.deepEqual([paths.splice(0), ledger.seen.size], [["lane"], 1]);
  ways.glance = "unavailable";
  await phone().pay(plain(2));
  assert.deepEqual(paths, ["next", "lane", "transfers"]);
});

test("a glance shows another device's payment, and the wallet then goes on reading", async (t) => {
  const { ledger, paths, phone, laptop } = await setUp(t);
  await laptop().pay(plain(2));
  await phone().pay(plain(3));
  paths.length = 0;
  await phone().pay(plain(4));
  assert.deepEqual([amounts(ledger), ledger.equivocations, paths.includes("next")], [[1, 2, 3, 4], 0, false]);
});

test("after a false glance, a payment is beaten, though the other looks the same", async (t) => {
  const { ledger, ways, phone, laptop } = await setUp(t);
  await laptop().pay(plain(2));
  ways.glance = { next: 1 };
  await assert.rejects(phone().pay(plain(2)), { code: "beaten" });
  assert.deepEqual(amounts(ledger), [1, 2]);
});

test("no glance serves an order, since only a read shows a closed lane (Z4621)", async (t) => {
  const { paths, phone } = await setUp(t);
  await phone().pay(order(2));
  assert.deepEqual(paths, ["quiet", "transfers"]);
});

test("an order that the last read does not cover gets a whole read (Z7320)", async (t) => {
  const { paths, phone } = await setUp(t);
  await assert.rejects(phone().pay({ ...order(2), amount: OPENING }), { code: "insufficient_funds" });
  assert.deepEqual(paths, ["lane"]);
});

test("an old or a spoilt proof of a quiet read hides no payment of another device", async (t) => {
  const { ledger, ways, phone, laptop } = await setUp(t);
  const { credited, debited, next } = ledger.counters(alice.address);
  const query = { nonce: "00".repeat(16), account: alice.address, credited, debited, next };
  const old = ledger.readQuiet(query) as QuietProof;
  verifyQuietRead(network, query, old);
  for (const spoilt of [
    { ...old, witnesses: old.witnesses.slice(1) },
    { ...old, lineup: { committee: 0, hash: "01".repeat(32) } },
    ledger.readQuiet(query, "2") as QuietProof,
  ])
    assert.throws(() => verifyQuietRead(network, query, spoilt));

  await laptop().pay(order(2));
  ways.quiet = old;
  await phone().pay(order(3));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2, 3], 0]);
});

test("a payment that is meant to be one more does not take another device's receipt", async (t) => {
  const { ledger, ways, phone, laptop } = await setUp(t);
  await laptop().pay(order(2));
  ways.glance = { next: 1 };
  await phone().pay({ ...order(2), again: true });
  assert.equal(ledger.transfers.filter(({ reference }) => reference === order(2).reference).length, 2);
});
