// An order that is asked for again, after a restore or in an old store, is paid once, and never called unpaid.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, formatLink, SHOP_KEYS_PATH, signLink, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { Outbox } from "../src/outbox.ts";
import { gateway, indexer, Ledger } from "./support/fake.ts";
import { scratch, serve } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, key, network } from "./support/vectors.ts";

/** Its gateway gives up at once on what is pending. Once `isPruned`, it has no receipt of what was settled before. */
async function setUp(t: TestContext) {
  const ledger = new Ledger();
  const scene = { isPruned: false };
  const url = await gateway(t, ledger, (answer, path) => {
    const isGone = scene.isPruned && (path.includes("/receipts/") || answer === "conflict");
    return isGone || answer === "pending" ? "not_found" : answer;
  });
  const open = (folder = scratch(t), indexers: string[] = []) =>
    new Wallet(new Client(network, [url], { timeoutMs: 120_000, indexers }), alice, fileStore(folder));

  /** A store whose wallet claimed the first slot for this order, and died before it sent anything. */
  const abandoned = async (number: number) => {
    const folder = scratch(t);
    const transfer = { ...order(number), amount: `${number}`, sender: alice.address, sequence: 0 };
    await new Outbox(fileStore(folder), network.id, alice.address).claim(transfer);
    return folder;
  };
  return { ledger, scene, open, abandoned, indexers: [await indexer(t, ledger, undefined, true)] };
}

test("with no indexer, a restored wallet pays no old order again without the caller's word", async (t) => {
  const { ledger, scene, open } = await setUp(t);
  const lost = open();
  for (let number = 1; number <= 21; number++) await lost.pay(order(number));
  assert.deepEqual(await open().pay(order(1)), ledger.receipts[0]);

  scene.isPruned = true;
  const restored = open();
  await assert.rejects(restored.pay(order(1)), { code: "unsure" });
  await assert.rejects(restored.payLink(formatLink(network, order(22))), { code: "unsure" });
  await restored.payLink(formatLink(network, order(22)), { notPaidBefore: true });
  assert.equal(ledger.transfers.length, 22);
});

test("a claim with no receipt does not hide what another copy paid", async (t) => {
  const { ledger, scene, open, abandoned, indexers } = await setUp(t);
  const receipt = await open().pay(order(2));
  scene.isPruned = true;

  const folder = await abandoned(1);
  await assert.rejects(open(folder).pay(order(2)), { code: "unsure" });
  assert.deepEqual(await open(folder, indexers).pay(order(2)), receipt);
  await open(folder, indexers).pay(order(3));
  assert.deepEqual(amounts(ledger), [2, 3]);
});

test("an order that was beaten here, and paid by another copy, is reported paid", async (t) => {
  const { ledger, open, abandoned } = await setUp(t);
  for (const number of [2, 1]) await open().pay(order(number));
  assert.deepEqual(await open(await abandoned(1)).pay(order(1)), ledger.receipts[1]);
  assert.deepEqual(amounts(ledger), [2, 1]);
});

test("a payment whose slot settled long ago is not called pending", async (t) => {
  const { scene, open, abandoned, indexers } = await setUp(t);
  await open().pay(order(2));
  scene.isPruned = true;
  const folder = await abandoned(1);
  await assert.rejects(open(folder).pay(order(1)), { code: "receipt_expired" });
  await assert.rejects(open(folder, indexers).pay(order(1)), { code: "beaten" });
});

test("a link that was paid is never reported as not paid", async (t) => {
  const { ledger, open } = await setUp(t);
  let keys: string[] | undefined = [key(0x51).address];
  const origin = await serve(t, async ({ url }, response) =>
    url === SHOP_KEYS_PATH && keys ? response.end(JSON.stringify({ link_keys: keys })) : response.destroy(),
  );
  const link = (number: number, expires?: number) =>
    formatLink(network, signLink(network, key(0x51), { ...order(number), expires }, { origin }));
  const wallet = open();
  const receipt = await wallet.payLink(link(1));

  const refusals = [
    [keys, 1, "expired"],
    [undefined, undefined, "shop_unreachable"],
    [[key(0x52).address], undefined, "forged"],
  ] as const;
  for (const [published, expires, code] of refusals) {
    keys = published && [...published];
    for (const payer of [wallet, open()]) assert.deepEqual(await payer.payLink(link(1, expires)), receipt);
    await assert.rejects(wallet.payLink(link(2, expires)), { code });
  }
  assert.deepEqual(amounts(ledger), [1]);
});

test("an order that is pending is never reported as blocked", async (t) => {
  const { ledger, open } = await setUp(t);
  ledger.stalled = true;
  await assert.rejects(open().pay(order(1)), { code: "pending" });
  const restored = open();
  await assert.rejects(restored.pay(order(1)), { code: "pending" });
  await assert.rejects(restored.pay(order(2)), { code: "blocked" });

  ledger.stalled = false;
  await restored.pay(order(1));
  assert.deepEqual(amounts(ledger), [1]);
});
