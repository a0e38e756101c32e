// A restored wallet's history, from indexers that lie.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { certify, gateway, indexer, Ledger, type Twist } from "./support/fake.ts";
import { DEAD, reference, scratch } from "./support/harness.ts";
import { alice, bob, carol, network } from "./support/vectors.ts";

const order = (number: number) => ({ recipient: bob.address, amount: 100n, reference: reference(number) });

/** Carol was paid 1,000, and has paid three orders, whose receipts the validators have pruned. */
async function setUp(t: TestContext) {
  const ledger = new Ledger();
  const gateways = [
    await gateway(t, ledger, (answer, path) => (path.includes("/receipts/") ? "not_found" : answer)),
  ];
  const open = (key = carol, indexers: string[] = [], folder = scratch(t)) =>
    new Wallet(new Client(network, gateways, { indexers }), key, fileStore(folder));

  await open(alice).pay({ recipient: carol.address, amount: 1000n });
  const lost = open();
  for (const number of [1, 2, 3]) await lost.pay(order(number));
  return { ledger, open };
}

const hiding: Twist = (page) => ({
  ...page,
  bundles: page.bundles?.filter((bundle: any) => bundle.inclusions[0].transfer.reference !== reference(2)),
});

test("a payment that one indexer hides is noticed, and fetched from another", async (t) => {
  const { ledger, open } = await setUp(t);
  const liar = await indexer(t, ledger, hiding);
  const misled = await open(carol, [liar]).statement.reconcile();
  assert.deepEqual([misled.addsUp, misled.unlisted], [false, { sent: 100n, received: 0n }]);

  const folder = scratch(t);
  const { statement } = open(carol, [DEAD, liar, await indexer(t, ledger)], folder);
  assert.equal((await statement.reconcile()).addsUp, true);
  assert.equal((await open(carol, [], folder).statement.receipts()).length, 4);
});

test("an indexer cannot fill a hole with a forgery, a repeat, a stranger's payment or an opening balance", async (t) => {
  const { ledger, open } = await setUp(t);
  const whole = ({ inclusion, certificate } = ledger.receipts[1]!) => ({
    inclusions: [inclusion],
    certificate,
  });
  const forged = structuredClone(whole());
  forged.inclusions[0]!.transfer.sequence = 1;
  const strangers = whole(certify({ ...ledger.transfers[1]!, sender: alice.address }));

  for (const filler of [forged, whole(), strangers]) {
    const liar = await indexer(t, ledger, (page, path) => {
      const { bundles = [] } = hiding(page, path) as any;
      return { ...page, bundles: [...bundles, filler] };
    });
    assert.equal((await open(carol, [liar]).statement.reconcile()).addsUp, false);
  }

  const rich = await indexer(t, ledger, () => ({ balance: "1000", manifest: [], chunk: "" }));
  await assert.rejects(
    new Client(network, [DEAD], { indexers: [rich] }).indexers[0]!.opening(carol.address),
    { code: "invalid" },
  );
});

test("a restored wallet pays no order twice, and signs nothing while it cannot tell", async (t) => {
  const { ledger, open } = await setUp(t);
  await assert.rejects(open(carol, [await indexer(t, ledger, hiding)]).pay(order(2)), { code: "unsure" });

  const restored = open(carol, [await indexer(t, ledger)]);
  assert.equal((await restored.pay(order(2))).inclusion.transfer.sequence, 1);
  assert.equal((await restored.pay(order(4))).inclusion.transfer.sequence, 3);
  assert.equal(ledger.seen.size, 5);
});

test("sums prove nothing against a read that is undecided, until the receipts that it left out are delivered", async (t) => {
  const { ledger, open } = await setUp(t);
  const { statement } = open(carol, [await indexer(t, ledger)]);
  let named: unknown[] = [];
  t.mock.method(Client.prototype, "undecided", async function* () {
    yield* named;
  });
  t.mock.method(Client.prototype, "deliver", async () => {
    ledger.undecided = false;
  });

  ledger.undecided = true;
  const doubted = await statement.reconcile();
  assert.deepEqual([doubted.addsUp, doubted.unlisted], [false, { sent: 0n, received: 0n }]);

  named = [{ transfer: { transfer: ledger.transfers[0] } }];
  assert.equal((await statement.reconcile()).addsUp, true);
});
