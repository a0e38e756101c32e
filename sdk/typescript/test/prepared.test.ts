// A payment that was prepared takes one request, and is as safe as any other.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

/** A payment of this amount, with no reference. */
const plain = (number: number) => ({ ...order(number), reference: undefined });

/** Two devices, of which the `phone` has just prepared. The time of day moves only when `clock` does. */
async function setUp(t: TestContext) {
  const [ledger, paths, clock] = [new Ledger(), [] as string[], { now: Date.now() }];
  t.mock.method(Date, "now", () => clock.now);
  const url = await gateway(t, ledger, (answer, path) => paths.push(path) && answer);
  const open = () =>
    new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, fileStore(scratch(t)));
  const [phone, laptop, leaving] = [open(), open(), new AbortController()];
  await phone.prepare(plain(1), leaving.signal);
  leaving.abort();
  paths.length = 0;
  return { ledger, paths, clock, phone, laptop };
}

test("a prepared payment makes no read, and the next one does", async (t) => {
  const { paths, phone } = await setUp(t);
  for (const payment of [plain(1), order(2)]) await phone.pay(payment);
  assert.deepEqual(
    paths.filter((it) => it !== "/v1/rosters"),
    ["/v1/transfers", "/v1/reads/quiet", "/v1/transfers"],
  );
});

test("a read that is over two seconds old is not signed on", async (t) => {
  const { ledger, clock, phone, laptop } = await setUp(t);
  await laptop.pay(order(2));
  clock.now += 2001;
  await phone.pay(plain(1));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[2, 1], 0]);
});

test("an order that another device has paid since the read is still paid once", async (t) => {
  const { ledger, phone, laptop } = await setUp(t);
  await laptop.pay(order(2));
  const receipt = await laptop.pay(order(1));
  assert.deepEqual([await phone.pay(order(1)), amounts(ledger)], [receipt, [2, 1]]);
});
