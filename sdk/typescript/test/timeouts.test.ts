// A call's requests share its timeout, and one honest gateway or indexer is still enough.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { Client, signTransfer, Wallet, type ClientOptions } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { sleep } from "../src/time.ts";
import { gateway, indexer, inOrderFor, Ledger } from "./support/fake.ts";
import { scratch, serve } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

const open = (t: TestContext, gateways: string[], options: ClientOptions, folder = scratch(t)) =>
  new Wallet(new Client(network, gateways, options), alice, fileStore(folder));
const silent = (t: TestContext) => serve(t, async () => {});

/** A ledger with three orders paid, and a gateway that no longer has their receipts. */
async function pruned(t: TestContext) {
  const ledger = new Ledger();
  const url = await gateway(t, ledger, (answer, path) =>
    path.includes("/receipts/") ? "not_found" : answer,
  );
  const lost = open(t, [url], { timeoutMs: 120_000 });
  for (const number of [1, 2, 3]) await lost.pay(order(number));
  return { ledger, url };
}

// It must sign within its timeout, so it does not share the thread with the tests below.
test("a wallet's calls end by the timeout, and say truly whether the payment is signed", async (t) => {
  const ledger = new Ledger();
  ledger.stalled = true;
  const slow = await gateway(t, ledger, (answer, path) =>
    sleep(path === "/v1/reads/lane" ? 1500 : 0).then(() => answer),
  );
  const wallet = open(t, [slow], { timeoutMs: 9000 });
  const calls = [wallet.pay(order(1)), wallet.pay(order(2)), wallet.pay(order(1))];
  const ended = Promise.all(calls.map((call) => call.catch(({ code }) => code)));
  const codes = await Promise.race([ended, sleep(11_500, t.signal)]);
  assert.ok(codes, "they outlasted the timeout");

  const signed = (await wallet.history()).map(({ transfer }) => transfer.amount);
  assert.deepEqual([signed, codes[0], codes[2]], [["1"], "pending", "pending"]);
  assert.ok(["unreachable", "blocked"].includes(codes[1]));
});

describe("a wallet's calls", { concurrency: true }, () => {
  test("may have more time than a timer can count (Z2125)", async (t) => {
    for (const timeoutMs of [2 ** 31, Number.MAX_SAFE_INTEGER, Infinity]) {
      const { ledger, url } = await pruned(t);
      await open(t, [url], { timeoutMs, indexers: [await indexer(t, ledger)] }).pay(order(4));
      assert.deepEqual(amounts(ledger), [1, 2, 3, 4]);
    }
  });

  test("leave a new wallet time to pay behind seven silent gateways", async (t) => {
    const ledger = new Ledger();
    const seven = await Promise.all(Array.from({ length: 7 }, () => silent(t)));
    const wallet = open(t, inOrderFor(alice.address, [...seven, await gateway(t, ledger)]), {});
    await Promise.race([wallet.pay(order(1)), sleep(20_000, t.signal)]);
    assert.deepEqual(amounts(ledger), [1]);
  });

  test("do not let a short timeout hide a lock that only the slower gateway shows", async (t) => {
    const [ledger, folder] = [new Ledger(), scratch(t)];
    ledger.stalled = true;
    ledger.submit(
      signTransfer(network, alice, { ...order(1), amount: "1", sender: alice.address, sequence: 0 }),
    );
    ledger.stalled = false;
    const hider = await gateway(t, ledger, (answer) => (answer.locks ? { locks: [] } : answer));
    const slow = await gateway(t, ledger, (answer) => sleep(answer.locks ? 600 : 0).then(() => answer));

    // It may run out of time, but must not sign on the word of the quicker gateway alone.
    await open(t, [hider, slow], { timeoutMs: 1600 }, folder)
      .pay(order(2))
      .catch(() => {});
    await open(t, [slow], { timeoutMs: 120_000 }, folder).pay(order(2));
    assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2], 0]);
  });

  test("keep a lock that was shown before a silent gateway used up the time", async (t) => {
    const [ledger, folder] = [new Ledger(), scratch(t)];
    ledger.stalled = true;
    ledger.submit(
      signTransfer(network, alice, { ...order(1), amount: "1", sender: alice.address, sequence: 0 }),
    );
    ledger.stalled = false;
    const hurried = open(t, [await gateway(t, ledger), await silent(t)], { timeoutMs: 1500 }, folder);
    // A loaded machine may need several tries.
    for (let tries = 0; tries < 30 && (await hurried.history()).length === 0; tries++)
      await assert.rejects(hurried.pay(order(2)));

    const hider = await gateway(t, ledger, (answer) => (answer.locks ? { locks: [] } : answer));
    await open(t, [hider], { timeoutMs: 120_000 }, folder).pay(order(2));
    assert.equal(ledger.equivocations, 0, "it signed a rival");
    assert.deepEqual(amounts(ledger), [1, 2]);
  });

  test("do not wait for the locks of a gateway that has failed, however little time is left", async (t) => {
    const ledger = new Ledger();
    const urls = [await gateway(t, ledger, () => "invalid"), await gateway(t, ledger)];
    const look = () => new Client(network, urls, { timeoutMs: 1900 }).locks(alice.address);
    // A loaded machine may need several tries.
    let locks: unknown;
    for (let tries = 0; tries < 30 && !locks; tries++) locks = await look().catch(() => undefined);
    assert.deepEqual(locks, []);
  });

  test("leave a restored wallet time to pay behind a silent indexer", async (t) => {
    const { ledger, url } = await pruned(t);
    const wallet = open(t, [url], { indexers: [await silent(t), await indexer(t, ledger)] });
    await Promise.race([wallet.pay(order(4)), sleep(20_000, t.signal)]);
    assert.deepEqual(amounts(ledger), [1, 2, 3, 4]);
  });

  test("are not left unsure for good by a cursor that skipped", async (t) => {
    const { ledger, url } = await pruned(t);
    let pages = 0;
    const skipper = await indexer(t, ledger, (page) =>
      page.bundles && pages++ === 0 ? { ...page, bundles: page.bundles.slice(1) } : page,
    );
    const restored = open(t, [url], { timeoutMs: 120_000, indexers: [skipper] });
    assert.deepEqual(await restored.pay(order(1)), ledger.receipts[0]);
  });
});
