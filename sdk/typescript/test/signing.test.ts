// Outside signers that fail after signing, lie, answer late, or never sign alike twice.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Client, Key, NO_REFERENCE, signTransfer, Wallet, type OutsideSigner } from "../src/index.ts";
import { callOffOf, opening, REFUND } from "../src/lane.ts";
import { newNonce, type Transfer } from "../src/transfer.ts";
import { fileStore } from "../src/node.ts";
import { ANY_CALL } from "../src/outbox.ts";
import { Signing } from "../src/signing.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { DEAD, scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, bob, network } from "./support/vectors.ts";

/** Alice's key outside. `asked` gets the sequence and the amount of all that it signs. */
function device(asked: string[], answer = async (signature: Uint8Array) => signature): OutsideSigner {
  return {
    address: alice.address,
    signBytes(bytes) {
      const message = Buffer.from(bytes.subarray(1 + bytes[0]!));
      asked.push(`${message.readBigUInt64LE(64)}:${message.readBigUInt64LE(104)}`);
      return answer(hexToBytes(alice.sign("lantern/transfer", message)));
    },
  };
}

async function setUp(t: TestContext) {
  const [ledger, folder] = [new Ledger(), scratch(t)];
  const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
  return { ledger, open: (signer: OutsideSigner) => new Wallet(client, signer, fileStore(folder)) };
}

const transfer = {
  sender: alice.address,
  sequence: 0,
  recipient: bob.address,
  amount: "1",
  reference: NO_REFERENCE,
};
const clientWith = (timeoutMs: number) => new Client(network, [DEAD], { timeoutMs }).timed();

const faults = { fails: () => Promise.reject(new Error("unplugged")), lies: async () => randomBytes(64) };
for (const [name, fault] of Object.entries(faults))
  test(`a slot stays taken when its signer ${name}, even across a restart`, async (t) => {
    const { ledger, open } = await setUp(t);
    const asked: string[] = [];
    await assert.rejects(open(device(asked, fault)).pay(order(1)), { code: "pending" });
    assert.deepEqual(amounts(ledger), []);
    await assert.rejects(open(device(asked)).pay(order(2)), { code: "blocked" });
    for (const number of [1, 2]) await open(device(asked)).pay(order(number));
    assert.deepEqual(asked, ["0:1", "0:1", "1:2"]);
    assert.deepEqual(amounts(ledger), [1, 2]);
  });

test("a late signature holds up no call, and is used by the next", async () => {
  const asked: string[] = [];
  let release = () => {};
  const slow = device(
    asked,
    (signature) =>
      new Promise((resolve) => {
        release = () => resolve(signature);
      }),
  );
  const signing = new Signing(slow);
  await assert.rejects(signing.sign(clientWith(20), transfer), { code: "pending" });
  release();
  await new Promise(setImmediate);
  await signing.sign(clientWith(120_000), transfer);
  assert.deepEqual(asked, ["0:1"]);
});

test("signatures that vary are all of one transfer", async () => {
  const seed = randomBytes(32);
  const { scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(seed);
  const reduce = (bytes: Uint8Array) => ed25519.Point.Fn.create(bytesToNumberLE(bytes));
  const signBytes = async (bytes: Uint8Array) => {
    const nonce = reduce(randomBytes(64));
    const point = ed25519.Point.BASE.multiply(nonce).toBytes();
    const challenge = reduce(sha512(concatBytes(point, pointBytes, bytes)));
    return concatBytes(point, numberToBytesLE(ed25519.Point.Fn.create(nonce + challenge * scalar), 32));
  };
  const { address } = new Key(seed);
  const sign = () =>
    new Signing({ address, signBytes }).sign(clientWith(120_000), { ...transfer, sender: address });
  const [first, second] = [await sign(), await sign()];
  assert.notEqual(first.signature, second.signature);
  assert.deepEqual(first.transfer, second.transfer);
});

const planted = { ...transfer, amount: "9" };
const wrong = signTransfer(network, alice, transfer).signature;
const plantings: [string, string, unknown][] = [
  ["a claim", "transfers", planted],
  [
    "a claim with another's signature",
    "transfers",
    { ...planted, till: { unaskedUntil: ANY_CALL, signature: wrong } },
  ],
  ["what the network once showed", "shown", [planted]],
  ["what it showed with a signature", "shown-signed", [{ transfer: planted, signature: wrong }]],
  ["a call-off", "upkeep", planted],
];
for (const [name, folder, value] of plantings)
  test(`a payment that was planted in the store is not signed (F28): ${name}`, async (t) => {
    for (const key of [alice, device([])]) {
      const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
      await store.create(`${network.id}/${alice.address}/${folder}`, "0", value);
      const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
      const wallet = new Wallet(client, key, store);
      await Promise.allSettled([wallet.sync(), wallet.pay(order(2))]);
      assert.ok([...ledger.seen.values()].every(({ transfer }) => transfer.amount !== "9"));
      if (folder !== "transfers") continue;

      assert.deepEqual(await wallet.history(), [{ state: "pending", transfer: planted, pause: "unasked" }]);
      assert.equal((await wallet.cancel(planted)).state, "cancelled");
      await wallet.pay(order(2));
      assert.deepEqual(amounts(ledger), [1, 2]);
    }
  });

const toSelf = { ...transfer, recipient: alice.address, amount: "99000" };
const plantedToSelf: [string, string, Transfer][] = [
  ["a payment", "transfers", toSelf],
  ["a marker", "transfers", { ...toSelf, amount: "1", reference: newNonce() }],
  ["a refund", "upkeep", { ...toSelf, reference: REFUND }],
  ["a call-off", "upkeep", callOffOf(toSelf)],
  ["an opening", "upkeep", opening(alice.address, 1, 99_000n)],
  ["a lock", "shown-signed", toSelf],
];
for (const [name, folder, row] of plantedToSelf)
  test(`nor is a transfer to the account itself (Z5216): ${name}`, async (t) => {
    for (const key of [alice, device([])]) {
      const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
      const value = folder === "shown-signed" ? [{ transfer: row, signature: wrong }] : row;
      await store.create(`${network.id}/${alice.address}/${folder}`, `${row.sequence}`, value);
      const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
      const wallet = new Wallet(client, key, store);
      await wallet.refresh();
      assert.equal(ledger.seen.size, 0);
      if (folder === "transfers") continue;

      // The row is in the way of nothing, and no lane holds money for it.
      await wallet.pay(order(2));
      await wallet.openLane();
      assert.deepEqual([amounts(ledger), ledger.seen.size, await wallet.holds()], [[2, 1], 2, []]);
    }
  });

test("what an outside signer has signed is finished after a restart, with no prompt", async (t) => {
  const { ledger, open } = await setUp(t);
  const asked: string[] = [];
  t.mock.method(ledger, "submit").mock.mockImplementationOnce(() => "invalid");
  await assert.rejects(open(device(asked)).pay(order(1)), { code: "pending" });
  await open(device(asked)).sync();
  assert.deepEqual([asked, amounts(ledger)], [["0:1"], [1]]);
});
