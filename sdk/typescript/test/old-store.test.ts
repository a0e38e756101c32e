// A store that the SDK of 8cf3c353 wrote opens whole.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { Client, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

test("its payments keep their states, its pending one is finished, and none is paid again", async (t) => {
  const folder = scratch(t);
  const files = JSON.parse(readFileSync(new URL("support/store-8cf3c353.json", import.meta.url), "utf8"));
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
  assert.deepEqual(history, ["3 pending", "2 beaten", "1 confirmed"]);
  ledger.receipts.push(...(await wallet.statement.receipts()).reverse());
  assert.deepEqual(amounts(ledger), [1, 7, 9]);

  for (const number of [4, 1, 3, 7]) await wallet.pay(order(number));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 7, 9, 3, 4], 0]);
});
