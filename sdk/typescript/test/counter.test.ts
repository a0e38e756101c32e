// Short receipts, a till, and a wallet with no connection.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, parseLink, parseTransferCode, shorten, ShortKeys, signTransfer } from "../src/index.ts";
import { Till, transferCode, Wallet } from "../src/index.ts";
import { firstOf } from "../src/lane.ts";
import { fileStore } from "../src/node.ts";
import { Offline } from "../src/offline.ts";
import { Outbox, type Store } from "../src/outbox.ts";
import { Rules } from "../src/rules.ts";
import { Signatures } from "../src/signatures.ts";
import { Statement } from "../src/statement.ts";
import { View } from "../src/view.ts";
import { certify, gateway, Ledger } from "./support/fake.ts";
import { scratch, serve } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, bob, carol, network, vectors } from "./support/vectors.ts";

const { short } = vectors;
const PATIENT = { timeoutMs: 120_000 };

test("short receipts and their keys get the verdicts of the vectors", async () => {
  const keys = new ShortKeys(network);
  for (const { name, json } of short.bad_keys)
    await assert.rejects(keys.learn([short.keys[2], json]), { code: "invalid" }, name);
  assert.throws(() => keys.verify(short.code), { code: "unknown_key" });

  await keys.learn(short.keys);
  const { transfer, issued, dated } = short;
  const { epoch } = network.genesis;
  assert.deepEqual(keys.verify(` ${short.code}\r\n`), { epoch, transfer, issued, dated });
  const lineup = vectors.lineups.hash;
  assert.deepEqual(keys.verify(short.code_under_lineup), { epoch, transfer, issued, lineup });
  assert.equal(keys.hints(transfer.reference), short.till_hints);
  assert.throws(() => keys.verify(short.no_quorum), /fewer than a quorum/);
  assert.throws(() => keys.verify(short.second_key.code), { code: "unknown_key" });
  await keys.learn([short.second_key.json]);
  assert.deepEqual(keys.verify(short.second_key.code).transfer, transfer);
  assert.throws(() => keys.verify(short.second_key.code, short.till_hints), { code: "unknown_key" });
  assert.equal(transferCode(signTransfer(network, alice, transfer)), short.signed_transfer);

  for (const good of [short.code, short.code_under_lineup])
    for (let at = 0; at < good.length; at += 9) {
      const altered = good.slice(0, at) + (good[at] === "A" ? "B" : "A") + good.slice(at + 1);
      for (const code of [altered, good.slice(0, at)])
        assert.throws(() => keys.verify(code), { code: /invalid|unknown_key/ });
    }
});

test("a till takes a short receipt once, and only for its own sale", async (t) => {
  const [client, store] = [new Client(network, [await gateway(t, new Ledger())]), fileStore(scratch(t))];
  const open = (account = short.transfer.recipient) => Till.open(client, account, store);
  await (await open()).keys.learn(short.keys);
  const [till, twin] = [await open(), await open()];
  const sale = { ...till.sell(1250n), reference: short.transfer.reference };

  await assert.rejects(till.take(till.sell(1250n), short.code), { code: "wrong_sale" });
  await assert.rejects(till.take({ ...sale, amount: "1251" }, short.code), { code: "wrong_sale" });
  await assert.rejects((await open(alice.address)).take(sale, short.code), { code: "wrong_sale" });
  const both = await Promise.allSettled([till, twin].map((it) => it.take(sale, short.code)));
  assert.deepEqual(both.map(({ status }) => status).sort(), ["fulfilled", "rejected"]);
  await assert.rejects((await open()).take(sale, short.code), { code: "reused" });
});

test("a gateway cannot pass off another transfer's short receipt", async (t) => {
  const stop = new AbortController();
  let asked = 0;
  const liar = await serve(t, async (request, response) => {
    if (request.url === "/v1/receipts/short" && ++asked > 1) stop.abort();
    response.setHeader("content-type", "application/json").end(JSON.stringify(short));
  });
  const { json } = vectors.receipts.findLast(
    (it: { json: { inclusion: { leaf: number } } }) => it.json.inclusion.leaf > 0,
  );
  const client = new Client(network, [liar], PATIENT).timed(Infinity, stop.signal);
  await assert.rejects(shorten(client, json), { code: "unreachable" });
  assert.ok(asked > 0);
});

async function counter(t: TestContext) {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const client = new Client(network, [await gateway(t, ledger)], PATIENT);
  const nowhere = new Client(network, [await serve(t, async () => assert.fail("it used the network"))]);
  const till = await Till.open(client, carol.address, fileStore(scratch(t)));
  const sale = till.sell(450n);
  const payment = { ...parseLink(network, sale.link), amount: 450n };
  const [online, offline] = [new Wallet(client, alice, store), () => new Wallet(nowhere, alice, store)];
  return { ledger, store, client, till, sale, payment, online, offline };
}

test("a wallet with no connection signs one funded order, which only the till sends", async (t) => {
  const { ledger, till, sale, payment, online, offline } = await counter(t);
  await assert.rejects(offline().signOffline(payment), { code: "unreachable" });
  const spare =
    (await online.refresh({ forOffline: true })).amount - BigInt(network.genesis.parameters.reserve);
  await online.pay(order(100));
  await assert.rejects(offline().signOffline({ ...payment, amount: spare - 99n }), {
    code: "insufficient_funds",
  });
  await assert.rejects(offline().signOffline({ ...payment, expires: 1 }), { code: "expired" });
  assert.equal(parseTransferCode(await offline().signOffline(order(100))).transfer.sequence, 0);

  const [code, again] = await Promise.all([offline().signOffline(payment), offline().signOffline(payment)]);
  assert.equal(code, again);
  await assert.rejects(offline().signOffline(order(7)), { code: "blocked" });
  await online.refresh();
  assert.deepEqual(amounts(ledger), [100]);

  await assert.rejects(till.take(till.sell(450n), code), { code: "wrong_sale" });
  assert.deepEqual(amounts(ledger), [100]);
  await till.take(sale, code);
  await online.pay(payment);
  await online.pay(order(7));
  assert.deepEqual(amounts(ledger), [100, 450, 7]);
});

test("a till accepts no signed transfer whose slot went to another", async (t) => {
  const { client, till, sale, payment, online, offline } = await counter(t);
  await online.refresh({ forOffline: true });
  const code = await offline().signOffline(payment);
  await client.submit(signTransfer(network, alice, { ...parseTransferCode(code).transfer, amount: "100" }));
  await assert.rejects(till.take(sale, code), { code: "beaten", message: /payer has cancelled/ });
  const own = signTransfer(network, carol, { ...parseTransferCode(code).transfer, sender: carol.address });
  await assert.rejects(till.take(sale, transferCode(own)), { code: "wrong_sale", message: /to itself/ });
  assert.equal(await till.paid(sale), undefined);
});

test("a second customer's payment for one sale is not called used (Z3409)", async (t) => {
  const { ledger, till, sale, payment, online, offline } = await counter(t);
  await online.refresh({ forOffline: true });
  const code = await offline().signOffline(payment);
  await till.take(sale, code);
  await assert.rejects(till.take(sale, code), { code: "reused", message: /used already/ });
  const second = signTransfer(network, bob, { ...parseTransferCode(code).transfer, sender: bob.address });
  await assert.rejects(till.take(sale, transferCode(second)), {
    code: "reused",
    message: /Another payment has paid/,
  });
  assert.deepEqual(amounts(ledger), [450]);
});

test("a till has the receipt settled before it takes a signed transfer (Z662)", async (t) => {
  const ledger = new Ledger();
  ledger.stalled = true;
  const hider = await gateway(t, ledger, (answer, path) =>
    path === "/v1/transfers" ? certify(transfer) : answer,
  );
  const till = await Till.open(new Client(network, [hider], PATIENT), carol.address, fileStore(scratch(t)));
  const sale = till.sell(450n);
  const { amount, reference } = sale;
  const transfer = { sender: alice.address, sequence: 0, recipient: carol.address, amount, reference };
  await till.take(sale, transferCode(signTransfer(network, alice, transfer)));
  assert.deepEqual(amounts(ledger), [450]);
});

test("an order that is paid while it is being signed offline is not signed again (Z663)", async (t) => {
  const { store, client, payment, online } = await counter(t);
  await online.refresh({ forOffline: true });
  const overtaken: Store = {
    create: (...all) => store.create(...all),
    read: (...all) => store.read(...all),
    async list(folder) {
      if (folder.endsWith("/reads")) await online.pay(payment);
      return store.list(folder);
    },
  };
  const code = await new Wallet(client, alice, overtaken).signOffline(payment);
  assert.equal(parseTransferCode(code).transfer.sequence, 0);
});

test("an order that two calls sign offline at once gets one code, and no refusal (Z4721)", async (t) => {
  const { store, client, payment, online, offline } = await counter(t);
  await online.refresh({ forOffline: true });
  let first: string | undefined;
  const overtaken: Store = {
    create: (...all) => store.create(...all),
    read: (...all) => store.read(...all),
    async list(folder) {
      if (folder.endsWith("/reads")) first = await offline().signOffline(payment);
      return store.list(folder);
    },
  };
  assert.equal(await new Wallet(client, alice, overtaken).signOffline(payment), first);
});

test("no order is signed offline that a closed lane may have paid (Z664)", async (t) => {
  const { store, client } = await counter(t);
  const outbox = new Outbox(store, network.id, alice.address);
  const statement = new Statement(client, alice.address, store, outbox);
  const view = new View(
    alice.address,
    new Rules(alice.address, 1n),
    outbox,
    statement,
    new Signatures(network, alice, outbox),
  );
  const offline = new Offline(network, alice.address, store, outbox, statement, view);
  const wanted = { ...order(450), sender: alice.address, amount: "450" };
  const settle = (sequence: number) => outbox.close(certify({ ...wanted, amount: "1", sequence }));

  const row = { next: 1, credited: 0n, debited: 0n, undecided: false };
  view.closed.set(0, row);
  await offline.keep({ ...(await client.balance(alice.address)), next: firstOf(1) + 1 });
  await settle(firstOf(1));
  await assert.rejects(offline.claim(wanted, {}), { code: "unsure" });
  await settle(0);
  assert.equal((await offline.claim(wanted, {})).sequence, firstOf(1) + 1);

  // Held money is another reason, and the payer's word overrides it (T7).
  await settle(firstOf(1) + 1);
  await offline.keep({ ...(await client.balance(alice.address)), next: firstOf(1) + 2, held: 500n });
  await assert.rejects(offline.claim(wanted, {}), { code: "unsure", message: /money that is held/ });
  assert.equal((await offline.claim(wanted, { notPaidBefore: true })).sequence, firstOf(1) + 2);
});
