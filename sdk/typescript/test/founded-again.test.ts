// A wallet on a network that was founded again, whose ledger has no trace of what was paid before (Z7121).

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Network, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, carol, network } from "./support/vectors.ts";

test("an odd epoch of version 2 or later says so", () => {
  const says = (epoch: number) => new Network({ ...network.genesis, epoch }).isFoundedAgain;
  assert.deepEqual([1, 2 ** 32 + 1, 2 ** 33, 2 ** 33 + 7].map(says), [false, false, false, true]);
});

test("no order is signed without its payer's word", async (t) => {
  t.mock.getter(Network.prototype, "isFoundedAgain", () => true);
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
  const wallet = new Wallet(client, alice, store);
  const unsure = { code: "unsure", message: /founded again/ };

  await wallet.pay({ recipient: carol.address, amount: 300n });
  await wallet.pay({ ...order(301), notPaidBefore: true });
  await wallet.pay(order(301));
  await assert.rejects(wallet.pay(order(302)), unsure);
  await wallet.refresh({ forOffline: true });
  await assert.rejects(wallet.signOffline(order(302)), unsure);

  await wallet.onlyNewOrders();
  await new Wallet(client, alice, store).pay(order(303));
  assert.deepEqual(amounts(ledger), [300, 301, 303]);
});
