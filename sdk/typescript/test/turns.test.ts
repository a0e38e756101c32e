// What other copies of the key have done is seen to before a payment is signed.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, NO_REFERENCE, signTransfer, Wallet } from "../src/index.ts";
import { callOffOf, laneOf, opening } from "../src/lane.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, bob, carol, network } from "./support/vectors.ts";

const elsewhere = (sequence: number, amount: number) =>
  signTransfer(network, alice, {
    sender: alice.address,
    sequence,
    recipient: carol.address,
    amount: `${amount}`,
    reference: NO_REFERENCE,
  });

async function setUp(t: TestContext) {
  const [ledger, folder] = [new Ledger(), scratch(t)];
  const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
  /** Leaves transfers of these amounts locked in the slot `sequence`. */
  const lock = (sequence: number, ...rivals: number[]) => {
    ledger.stalled = true;
    for (const amount of rivals) ledger.submit(elsewhere(sequence, amount));
    ledger.stalled = false;
  };
  const signedFor = (slot: number) =>
    [...ledger.seen.values()].flatMap(({ transfer }) => (transfer.sequence === slot ? transfer.amount : []));
  return { ledger, lock, signedFor, open: (store = folder) => new Wallet(client, alice, fileStore(store)) };
}

const ways: Record<string, (wallet: Wallet) => Promise<unknown>> = {
  "an order": (wallet) => wallet.pay(order(900)),
  "a plain payment": (wallet) => wallet.pay({ recipient: carol.address, amount: 900n }),
  "a deposit": (wallet) => wallet.pay({ ...order(900), again: true }),
  "a move": (wallet) => wallet.moveAll(bob.address),
  "a code for a till": (wallet) =>
    wallet.refresh({ forOffline: true }).then(() => wallet.signOffline(order(900))),
};
for (const [name, pay] of Object.entries(ways))
  test(`nothing more is signed for a slot that a read shows contested (Z5218): ${name}`, async (t) => {
    for (const isReopened of [false, true]) {
      const { ledger, lock, signedFor, open } = await setUp(t);
      const wallet = open();
      await wallet.pay(order(1));
      lock(1, 2, 3);
      ledger.undecided = true;
      await pay(isReopened ? open() : wallet);
      assert.deepEqual(signedFor(1), ["2", "3"]);
      assert.ok(ledger.receipt(alice.address, 1));
    }
  });

test("a wallet whose last slot was another copy's looks again before each payment (Z7200)", async (t) => {
  const { ledger, lock, open } = await setUp(t);
  const wallet = open();
  ledger.submit(elsewhere(0, 1));
  await wallet.refresh();
  lock(1, 2);
  await wallet.pay(order(900));
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[1, 2, 900], 0]);
});

test("an order is not paid on a read from before its lane was closed (Z7020)", async (t) => {
  const { ledger, open } = await setUp(t);
  t.mock.timers.enable({ apis: ["Date"], now: Date.now() });
  const [laptop, leaving] = [open(), new AbortController()];
  await laptop.prepare(order(50), leaving.signal);
  leaving.abort();
  // The closed lane holds enough for the order, until the phone has paid that in the next.
  ledger.submit(signTransfer(network, alice, opening(alice.address, 1, 600n)));
  const rent = { ...order(50), sender: alice.address, amount: "50", sequence: 2 ** 40 + 1 };
  const paid = ledger.submit(signTransfer(network, alice, rent));
  assert.deepEqual(await laptop.pay(order(50)), paid);
  assert.deepEqual(
    ledger.transfers.filter(({ amount }) => amount === "50").map(({ sequence }) => laneOf(sequence)),
    [1],
  );
});

test("a call whose payment another copy has called off signs nothing more (Z5219)", async (t) => {
  const { ledger, open } = await setUp(t);
  const submit = ledger.submit.bind(ledger);
  t.mock.method(ledger, "submit").mock.mockImplementationOnce((signed) => {
    submit(signTransfer(network, alice, callOffOf(signed.transfer)));
    return submit(signed);
  });
  await assert.rejects(open().pay(order(900)), { code: "cancelled" });
  assert.deepEqual([amounts(ledger), ledger.seen.size], [[1], 2]);
});

test("a store remembers that another copy has paid, and tells its client (Z3307)", async (t) => {
  const { ledger, open } = await setUp(t);
  const noted = t.mock.method(Client.prototype, "noteCopy").mock;
  await open().pay(order(1));
  await open().pay({ ...order(2), again: true });
  assert.equal(noted.callCount(), 0);
  ledger.submit(elsewhere(3, 1));
  await open().pay(order(3));
  noted.resetCalls();
  await open().pay(order(4));
  assert.deepEqual(noted.calls[0]?.arguments, [alice.address]);
});
