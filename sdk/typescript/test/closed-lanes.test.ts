// A restored wallet meets a closed lane that holds money, and no gateway says for whom.

import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Client, Network, signTransfer, Wallet, type SignedTransfer, type Transfer } from "../src/index.ts";
import { firstOf } from "../src/lane.ts";
import { fileStore } from "../src/node.ts";
import { Outbox } from "../src/outbox.ts";
import type { Query } from "../src/read.ts";
import { NO_REFERENCE } from "../src/transfer.ts";
import { certify, OPENING, proveLane } from "./support/fake.ts";
import { scratch, serve } from "./support/harness.ts";
import { order } from "./support/orders.ts";
import { alice, vectors } from "./support/vectors.ts";

const network = new Network({ ...vectors.genesis.json, epoch: 2 ** 32 });
const reserve = BigInt(network.genesis.parameters.reserve);
const HELD = 450n;
const base = HELD + reserve;
const sender = alice.address;

/** A quorum's answer about `lane`, once `settled` has settled. */
function readLane({ nonce, account, lane }: Query & { lane: number }, settled: Transfer[]) {
  const [closed, open] = [0, 1].map((lane) => {
    const paid = settled.filter(({ sequence }) => sequence >= firstOf(1) === (lane === 1));
    return { next: firstOf(lane) + paid.length, sum: paid.reduce((sum, it) => sum + BigInt(it.amount), 0n) };
  });
  const [credited, debited] = [OPENING + 1n + closed!.sum, base + open!.sum];
  const counters = {
    lane_next: lane === 0 ? closed!.next : open!.next,
    lane_balance: `${lane === 0 ? base - closed!.sum : credited - debited}`,
    lane_debited: `${lane === 0 ? closed!.sum : debited}`,
    next: open!.next,
    credited: `${credited}`,
    debited: `${debited}`,
    paid: `${closed!.sum + open!.sum}`,
    held: `${HELD - closed!.sum}`,
    undecided: false,
  };
  return proveLane({ nonce, account, lane }, counters, network);
}

/** A gateway that shows only the locks in `shown`. If `isLocked`, nothing in the closed lane can settle. */
async function restored(t: TestContext, isLocked: boolean, shown: Transfer[] = []) {
  const locks = shown.map((it) => signTransfer(network, alice, it));
  const opening = { sender, sequence: firstOf(1), recipient: sender, amount: "1", reference: NO_REFERENCE };
  const settled: Transfer[] = [opening];
  const url = await serve(t, async (request, response) => {
    const path = request.url!;
    const answer = (value: unknown) => response.end(JSON.stringify(value));
    if (path === "/v1/reads/lane") return answer(readLane((await json(request)) as any, settled));
    if (path === "/v1/receipts") return answer({ state: "settled" });
    if (path.endsWith("/lanes")) return answer({ locks });
    if (path === "/v1/transfers") {
      const { transfer } = (await json(request)) as SignedTransfer;
      const isNew = settled.every(({ sequence }) => sequence !== transfer.sequence);
      if (isNew && !(isLocked && transfer.sequence < firstOf(1))) settled.push(transfer);
      if (!isNew || settled.includes(transfer)) return answer(certify(transfer, network));
    }
    const found = settled.find(({ sequence }) => path.endsWith(`/receipts/${sequence}`));
    if (found) return answer(certify(found, network));
    return response.writeHead(400).end(JSON.stringify({ code: "not_found", detail: "", retry: false }));
  });
  const client = new Client(network, [url], { timeoutMs: 120_000 });
  const store = fileStore(scratch(t));
  const reopen = () => new Wallet(client, alice, store);
  return { settled, store, reopen, wallet: reopen() };
}

test("an order that a hidden lock may pay is paid only with consent", async (t) => {
  const { settled, wallet } = await restored(t, true);
  await assert.rejects(wallet.pay(order(Number(HELD))), { code: "unsure" });
  assert.equal(settled.length, 1);

  await wallet.pay(order(Number(HELD) + 1));
  await wallet.pay({ ...order(Number(HELD)), notPaidBefore: true });
});

test("an order is paid once a refund has shown that no lock was hidden", async (t) => {
  const { settled, wallet } = await restored(t, false);
  // A slow machine may not see the refund through in one call.
  for (let isPaid = false; !isPaid;)
    isPaid = await wallet.pay(order(Number(HELD))).then(
      () => true,
      (error) => (error.code === "unsure" ? false : Promise.reject(error)),
    );
  assert.deepEqual(
    settled.map(({ sequence }) => sequence),
    [firstOf(1), 0, firstOf(1) + 1],
  );
});

const rival = (amount: number): Transfer => ({ ...order(amount), amount: `${amount}`, sender, sequence: 0 });

test("beside a deadlock, only an order that the lane can afford needs consent", async (t) => {
  const { settled, wallet, reopen } = await restored(t, true, [rival(200), rival(Number(HELD))]);
  await assert.rejects(wallet.pay(order(150)), { code: "unsure" });
  // Bug Z490: a version 7 UUID from a minute hence.
  const reference = `${(Date.now() + 60_000).toString(16).padStart(12, "0")}70008000000000000000`;
  await assert.rejects(reopen().pay({ ...order(150), reference }), { code: "unsure" });
  assert.equal(settled.length, 1);

  await wallet.pay({ ...order(150), reference: undefined });
  await wallet.pay(order(Number(HELD) + 1));
  await wallet.pay({ ...order(150), notPaidBefore: true });
});

test("a repeat is not sent into a lane that has been closed since", async (t) => {
  const { settled, store, wallet } = await restored(t, false, [rival(200), rival(Number(HELD))]);
  await new Outbox(store, network.id, sender).claim(rival(150));
  await assert.rejects(wallet.pay(order(150)), { code: "contested" });
  assert.equal(settled.length, 1);
});

test("an order that its closed lane can never pay is paid anew, and stays void after a restart (F8)", async (t) => {
  const { settled, store, wallet, reopen } = await restored(t, true);
  const amount = Number(HELD) + 1;
  await new Outbox(store, network.id, sender).claim(rival(amount));
  assert.deepEqual(await wallet.pay(order(amount)), await reopen().pay(order(amount)));
  assert.deepEqual(
    [settled.length, (await reopen().history()).map(({ state }) => state)],
    [2, ["confirmed", "beaten"]],
  );
});
