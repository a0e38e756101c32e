// Two devices with one key that are each asked for the same payment, at the same moment.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test, type TestContext } from "node:test";
import { Client, NO_REFERENCE, referenceOf, upkeepOf, Wallet, type Payment } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { order } from "./support/orders.ts";
import { alice, carol, network } from "./support/vectors.ts";

/** Both choose their slot before either sends. */
async function race(t: TestContext, payment: Payment) {
  const [ledger, claims] = [new Ledger(), new EventEmitter()];
  const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
  const pay = () => {
    const store = fileStore(scratch(t));
    const create: typeof store.create = async (folder, name, value) => {
      if (folder.endsWith("/transfers") && ledger.receipts.length === 0 && !claims.emit("made"))
        await once(claims, "made");
      return store.create(folder, name, value);
    };
    return new Wallet(client, alice, { ...store, create }).pay(payment).then(
      () => "paid",
      (error) => error.code,
    );
  };
  return { outcomes: (await Promise.all([pay(), pay()])).sort(), transfers: ledger.transfers };
}

test("only one is told that it has paid (Z3404)", async (t) => {
  const { outcomes, transfers } = await race(t, { recipient: carol.address, amount: 300n });
  assert.deepEqual([outcomes, transfers.map(referenceOf)], [["beaten", "paid"], [NO_REFERENCE]]);
});

test("an order is one payment, so both are", async (t) => {
  const { outcomes, transfers } = await race(t, order(300));
  assert.deepEqual([outcomes, transfers.length], [["paid", "paid"], 1]);
});

test("only one has paid a reference that is paid again on purpose (Z3404)", async (t) => {
  const { outcomes, transfers } = await race(t, { ...order(300), again: true });
  assert.deepEqual(
    [outcomes, transfers.map(upkeepOf)],
    [
      ["beaten", "paid"],
      ["marker", undefined],
    ],
  );
});
