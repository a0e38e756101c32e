// A store that an earlier SDK wrote opens whole.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test, type TestContext } from "node:test";
import { Client, formatLink, signLink, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch, shop } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, key, network } from "./support/vectors.ts";

async function open(t: TestContext, release: string) {
  const folder = scratch(t);
  const files = JSON.parse(readFileSync(new URL(`support/store-${release}.json`, import.meta.url), "utf8"));
  for (const [path, text] of Object.entries<string>(files)) {
    mkdirSync(dirname(join(folder, path)), { recursive: true });
    writeFileSync(join(folder, path), text);
  }
  const ledger = new Ledger();
  const wallet = new Wallet(
    new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 }),
    alice,
    fileStore(folder),
  );

  const history = (await wallet.history()).map(({ state, transfer }) => `${transfer.amount} ${state}`);
  return { ledger, wallet, history };
}

test("its payments keep their states, its pending one is finished, and none is paid again", async (t) => {
  const { ledger, wallet, history } = await open(t, "8cf3c353");
  assert.deepEqual(history, ["3 pending", "2 beaten", "1 confirmed"]);
  ledger.receipts.push(...(await wallet.statement.receipts()).reverse());
  assert.deepEqual(amounts(ledger), [1, 7, 9]);

  await assert.rejects(wallet.pay(order(4)), { code: "blocked", message: /an earlier release left it/ });
  await wallet.resend((await wallet.history()).find(({ state }) => state === "pending")!.transfer);
  for (const number of [4, 1, 3, 7]) await wallet.pay(order(number));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 7, 9, 3, 4], 0]);
});

test("its links are paid once, and its pending one learns its shop from the link", async (t) => {
  const { ledger, wallet, history } = await open(t, "619b9194");
  assert.deepEqual(history, ["3 pending", "2 cancelled", "1 confirmed"]);
  ledger.receipts.push(...(await wallet.statement.receipts()).reverse());
  let invoice: unknown = "nonsense";
  const origin = await shop(t, key(0x51).address, () => invoice);
  const link = (number: number) =>
    formatLink(network, signLink(network, key(0x51), order(number), { origin }));

  await assert.rejects(wallet.payLink(link(3)), { code: "pending" });
  await assert.rejects(wallet.sync(), { code: "pending" });
  invoice = { state: "open", due: "3" };
  for (const number of [1, 3, 2, 1, 2, 3]) await wallet.payLink(link(number));
  // The second is the call-off.
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 1, 3, 2], 0]);
});

test("what 0.2.0 left pending waits to be asked for, and is then paid once", async (t) => {
  const { ledger, wallet, history } = await open(t, "806db036");
  assert.deepEqual(history, ["2 pending", "1 confirmed"]);
  ledger.receipts.push(...(await wallet.statement.receipts()));

  await assert.rejects(wallet.pay(order(3)), { code: "blocked" });
  await assert.rejects(wallet.sync(), { code: "pending" });
  for (const number of [1, 2, 3, 2]) await wallet.pay(order(number));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2, 3], 0]);
});

test("what 0.3.0 was calling off is called off, though it kept no signature for that", async (t) => {
  const { ledger, wallet, history } = await open(t, "6b8a55a2-cancelling");
  assert.deepEqual(history, ["2 pending", "1 confirmed"]);
  ledger.receipts.push(...(await wallet.statement.receipts()));
  for (const number of [1, 3]) await wallet.pay(order(number));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 1, 3], 0]);
});

test("its marker that no gateway shows waits to be asked for", async (t) => {
  const { ledger, wallet, history } = await open(t, "6b8a55a2-marking");
  assert.deepEqual(history, ["1 pending"]);
  await assert.rejects(wallet.pay(order(3)), { code: "blocked", message: /an earlier release left it/ });
  await wallet.resend((await wallet.history())[0]!.transfer);
  await wallet.pay(order(3));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 3], 0]);
});

test("what it cancelled may have been a deposit, so one more like it is not said to have paid it (Z1267)", async (t) => {
  const { ledger, wallet } = await open(t, "619b9194");
  ledger.receipts.push(...(await wallet.statement.receipts()).reverse());
  await wallet.pay(order(3));
  await wallet.pay({ ...order(2), again: true });
  const cancelled = (await wallet.history()).find(({ state }) => state === "cancelled")!;
  assert.equal("order" in cancelled && cancelled.order, "unsure");
  await assert.rejects(wallet.cancel(cancelled.transfer), { code: "unsure" });
});

test("expected to fail: a program that begins with sync goes on after an expired payment (Z1266)", async (t) => {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const claim = { ...order(1), amount: "1", sender: alice.address, sequence: 0 };
  const terms = { madeAt: 1, till: { unaskedUntil: 1, expires: 1 } };
  await store.create(`${network.id}/${alice.address}/transfers`, "0", { ...claim, ...terms });
  const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
  await assert.rejects(new Wallet(client, alice, store).sync(), /until you cancel it/);
});
