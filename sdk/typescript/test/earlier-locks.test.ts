// A restored wallet may take in several locks at once, which settle only in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { Outbox } from "../src/outbox.ts";
import { signTransfer } from "../src/transfer.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, leave, order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

// See `journal/bugs/Z267-a-repeat-skips-an-earlier-lock.md`.
test("repeating a payment also sends the lock before it", async (t) => {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const url = await gateway(t, ledger);
  const open = (timeoutMs: number) => new Wallet(new Client(network, [url], { timeoutMs }), alice, store);
  // As a call leaves them that was shown two locks, and then ran out of time.
  const outbox = new Outbox(store, network.id, alice.address);
  for (const number of [1, 2])
    await leave(outbox, {
      ...order(number),
      amount: `${number}`,
      sender: alice.address,
      sequence: number - 1,
    });

  assert.deepEqual(await open(120_000).pay(order(2)), ledger.receipts[1]);
  assert.deepEqual(amounts(ledger), [1, 2], "it stalled");

  const patient = open(120_000);
  await patient.sync();
  assert.deepEqual(await patient.pay(order(2)), ledger.receipts[1]);
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2], 0]);
});

test("a later lock that cannot settle does not hold up that payment", async (t) => {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const url = await gateway(t, ledger);
  const outbox = new Outbox(store, network.id, alice.address);
  for (const [sequence, amount] of [1, 2, 3, 4].entries())
    await leave(outbox, { ...order(amount), amount: `${amount}`, sender: alice.address, sequence });
  ledger.on("settled", () => (ledger.stalled = ledger.receipts.length === 3));

  const wallet = new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, store);
  assert.deepEqual(await wallet.pay(order(3)), ledger.receipts[2]);
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2, 3], 0]);
});

test("a repeat also sends an earlier lock that the wallet was never shown", async (t) => {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const url = await gateway(t, ledger);
  const open = (timeoutMs: number) => new Wallet(new Client(network, [url], { timeoutMs }), alice, store);
  const lock = (number: number) => {
    return { ...order(number), amount: `${number}`, sender: alice.address, sequence: number - 1 };
  };
  ledger.stalled = true;
  ledger.submit(signTransfer(network, alice, lock(1)));
  ledger.stalled = false;
  await new Outbox(store, network.id, alice.address).claim(lock(2));

  assert.deepEqual(await open(120_000).pay(order(2)), ledger.receipts[1]);
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2], 0]);
});
