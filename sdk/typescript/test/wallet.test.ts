// No mistake, crash or race may make a wallet sign twice for a slot, or pay an order twice.

import assert from "node:assert/strict";
import type { ChildProcess } from "node:child_process";
import { test, type TestContext } from "node:test";
import {
  Client,
  formatLink,
  Key,
  newPhrase,
  NO_REFERENCE,
  signTransfer,
  upkeepOf,
  Wallet,
} from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger, OPENING, type Twist } from "./support/fake.ts";
import { DEAD, scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { runPayers } from "./support/payers.ts";
import { alice, bob, carol, network, NOBODY } from "./support/vectors.ts";

/** What another wallet with Alice's key signs. */
function elsewhere(sequence: number, amount: bigint, recipient = bob.address) {
  return signTransfer(network, alice, {
    sender: alice.address,
    sequence,
    recipient,
    amount: `${amount}`,
    reference: NO_REFERENCE,
  });
}

/** `open` starts Alice's wallet anew on the same disk. Its gateway gives up at once on what is pending. */
async function setUp(t: TestContext, twist: Twist = (answer) => answer) {
  const [ledger, folder] = [new Ledger(), scratch(t)];
  const url = await gateway(t, ledger, (answer, path) =>
    typeof answer === "string" && answer !== "conflict" ? "not_found" : twist(answer, path),
  );
  const open = (disk = folder) =>
    new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, fileStore(disk));
  return { ledger, open };
}

test("an order is paid once, unless it is asked for again or has no reference", async (t) => {
  const { ledger, open } = await setUp(t);
  const receipt = await open().pay(order(1));
  assert.deepEqual(await open().payLink(formatLink(network, order(1))), receipt);
  await open().pay({ ...order(1), again: true });
  for (const _ of [1, 2]) await open().pay({ recipient: carol.address, amount: 7n });
  assert.deepEqual(
    ledger.transfers.map((it) => upkeepOf(it) ?? it.amount),
    ["1", "marker", "1", "7", "7"],
  );
});

test("a mistake signs nothing", async (t) => {
  const { ledger, open } = await setUp(t);
  const mistakes = [
    [{ amount: OPENING + 1n }, "insufficient_funds"],
    [{ amount: 0n }, "amount"],
    [{ amount: 1n << 64n }, "amount"],
    [{ recipient: carol.address.replace("genz", "gena") }, "address"],
    [{ recipient: NOBODY }, "unspendable"],
    [{ reference: "order 1" }, "invalid"],
    [{ expires: 1 }, "expired"],
  ] as const;
  for (const [mistake, code] of mistakes)
    await assert.rejects(open().pay({ ...order(1), ...mistake }), { code });
  await assert.rejects(open().payLink(`lantern:${NOBODY}?amount=1`), { code: "unspendable" });
  const offline = new Wallet(new Client(network, [DEAD], { timeoutMs: 200 }), alice, fileStore(scratch(t)));
  await assert.rejects(offline.pay(order(1)), { code: "unreachable" });
  assert.deepEqual([ledger.seen.size, await open().history(), await offline.history()], [0, [], []]);
  await open().pay({ ...order(1), amount: OPENING });
});

test("a pending payment holds its slot, and is finished after a restart", async (t) => {
  const { ledger, open } = await setUp(t);
  ledger.stalled = true;
  await assert.rejects(open().pay(order(1)), { code: "pending" });
  await assert.rejects(open().pay(order(1)), { code: "pending" });
  await assert.rejects(open().pay(order(2)), { code: "blocked" });
  assert.deepEqual(
    (await open().history()).map(({ state }) => state),
    ["pending"],
  );
  // The network forgets it, so only the outbox knows.
  ledger.seen.clear();
  ledger.stalled = false;
  await open().pay(order(3));
  assert.deepEqual(amounts(ledger), [1, 3]);
});

test("a restored wallet recalls its history, and finishes its pending transfers first", async (t) => {
  const { ledger, open } = await setUp(t);
  await open().pay(order(1));
  ledger.stalled = true;
  for (const signed of [elsewhere(1, 20n), elsewhere(2, 30n), elsewhere(4, 50n)]) ledger.submit(signed);
  ledger.stalled = false;
  const restored = open(scratch(t));
  for (const number of [4, 1, 6]) await restored.pay(order(number));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 20, 30, 4, 50, 6], 0]);
  assert.deepEqual((await restored.history()).map(({ transfer }) => transfer).reverse(), ledger.transfers);
});

test("a restored wallet signs nothing over an unfunded lock", async (t) => {
  const { ledger, open } = await setUp(t);
  ledger.submit(elsewhere(0, OPENING + 1n));
  await assert.rejects(open().pay(order(1)), { code: "blocked" });
  assert.equal(ledger.equivocations, 0);
});

test("a gateway cannot plant a transfer for the wallet to sign", async (t) => {
  const planted = { ...elsewhere(0, 1n), transfer: elsewhere(0, OPENING).transfer };
  const ledger = new Ledger();
  const liar = await gateway(t, ledger, (answer) => (answer.locks ? { locks: [planted] } : answer));
  const client = new Client(network, [liar, await gateway(t, ledger)], { timeoutMs: 120_000 });
  await new Wallet(client, alice, fileStore(scratch(t))).pay(order(1));
  assert.deepEqual([amounts(ledger), ledger.seen.size], [[1], 1]);
});

test("a payment that loses its slot to another device says so, and can be made again", async (t) => {
  const { ledger, open } = await setUp(t);
  ledger.stalled = true;
  await assert.rejects(open().pay(order(1)), { code: "pending" });
  ledger.stalled = false;
  ledger.submit(elsewhere(0, 20n));
  await assert.rejects(open().pay(order(1)), { code: "beaten" });
  await open().pay(order(1));
  assert.deepEqual(
    (await open().history()).map(({ state }) => state),
    ["confirmed", "beaten"],
  );
});

test("three processes share an outbox, and are killed again and again", async (t) => {
  const [ledger, phrase, count] = [new Ledger(), newPhrase(), 30];
  ledger.submit(elsewhere(0, 1000n, Key.fromPhrase(phrase).address));
  const payers = new Set<ChildProcess>();
  let [requests, kills] = [0, 0];
  const url = await gateway(t, ledger, (answer) => {
    // The gateway has acted, and the asker does not know it. The others die wherever they happen to be.
    if (++requests % 17 === 0 && kills < 15)
      for (const payer of payers) kills += Number(payer.kill("SIGKILL"));
    return answer;
  });
  const job = {
    genesis: network.genesis,
    gateways: [url],
    phrase,
    folder: scratch(t),
    recipient: carol.address,
    count,
  };
  await runPayers(job, (payer) => payers.add(payer));
  assert.ok(kills >= 6);
  assert.equal(ledger.equivocations, 0);
  assert.deepEqual(
    amounts(ledger)
      .slice(1)
      .sort((a, b) => a - b),
    Array.from({ length: count }, (_, at) => at + 1),
  );
});
