// At a till: an invoice that is no longer wanted is not paid, and a payment that timed out can be called off.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";
import { Client, formatLink, parseLink, signLink, signTransfer, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { Outbox } from "../src/outbox.ts";
import { certify, gateway, inOrderFor, Ledger } from "./support/fake.ts";
import { forward, scratch, serve, shop } from "./support/harness.ts";
import { amounts, leave, order } from "./support/orders.ts";
import { alice, carol, key, network } from "./support/vectors.ts";

const PATIENT = { timeoutMs: 120_000 };
const transfer = { ...order(450), amount: "450", sender: alice.address, sequence: 0 };

/** A wallet whose payment of 450 timed out, before any gateway had it. */
async function timedOut(t: TestContext, expires?: number) {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const url = await gateway(t, ledger);
  await leave(new Outbox(store, network.id, alice.address), transfer, { unaskedUntil: 1, expires });
  return { ledger, store, open: () => new Wallet(new Client(network, [url], PATIENT), alice, store) };
}
const states = async (wallet: Wallet) => (await wallet.history()).map(({ state }) => state);
const received = (ledger: Ledger) => ledger.counters(carol.address).credited;

describe("a payment that timed out at a till", { concurrency: true }, () => {
  test("is sent again only when that is asked for", async (t) => {
    const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
    const url = await gateway(t, ledger, (answer) => (answer === "pending" ? "not_found" : answer));
    const wallet = new Wallet(new Client(network, [url], PATIENT), alice, store);
    ledger.stalled = true;
    await assert.rejects(wallet.payLink(formatLink(network, order(450))), { code: "pending" });
    ledger.seen.clear();
    ledger.stalled = false;

    const { till } = (await new Outbox(store, network.id, alice.address).claimAt(0))!;
    assert.ok(till!.unaskedUntil <= (Date.now() + PATIENT.timeoutMs) / 1000);
    for (const ask of ["sync", "resend", "pay"]) {
      const { ledger, open } = await timedOut(t);
      await open().refresh();
      await assert.rejects(open().pay(order(1)), { code: "blocked", message: /4\.50 timed out/ });
      assert.deepEqual(
        [ledger.seen.size, await open().history()],
        [0, [{ state: "pending", transfer, pause: "unasked" }]],
      );

      await (ask === "sync"
        ? open().sync()
        : ask === "pay"
          ? open().pay(order(450))
          : open().resend(transfer));
      assert.deepEqual(amounts(ledger), [450]);
    }
  });

  test("is not sent by the next payment, however early its call failed", async (t) => {
    const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
    const url = await gateway(t, ledger, (answer) => (answer === "pending" ? "not_found" : answer));
    const open = () => new Wallet(new Client(network, [url], PATIENT), alice, store);
    ledger.stalled = true;
    await assert.rejects(open().payLink(formatLink(network, order(450))), { code: "pending" });
    ledger.seen.clear();
    ledger.stalled = false;

    await assert.rejects(open().pay(order(1)), { code: "blocked" });
    assert.deepEqual(amounts(ledger), []);
    await open().resend(transfer);
    assert.deepEqual(amounts(ledger), [450]);
  });

  test("is never sent once its link has expired, and gets no rival until it is cancelled (F35)", async (t) => {
    const { ledger, open } = await timedOut(t, 2);
    const expired = { code: "pending", message: /link has expired.*cancel it/ };
    await assert.rejects(open().pay({ ...order(450), expires: 2 }), expired);
    await assert.rejects(open().resend(transfer), expired);
    await assert.rejects(open().sync(), expired);
    await assert.rejects(open().pay(order(7)), { ...expired, code: "blocked" });
    await open().refresh();
    assert.equal(ledger.seen.size, 0);

    await open().cancel(transfer);
    await assert.rejects(open().pay({ ...order(450), expires: 2 }), { code: "expired" });
    await open().sync();
    assert.deepEqual([await states(open()), received(ledger), ledger.equivocations], [["cancelled"], "0", 0]);
    await open().pay(order(7));
    assert.equal(received(ledger), "7");
  });

  test("is cancelled only with a receipt, and stays withdrawn after a restart", async (t) => {
    const { ledger, store, open } = await timedOut(t);
    const refusing = await gateway(t, ledger, (answer) => (answer === "pending" ? "not_found" : answer));
    const wallet = new Wallet(new Client(network, [refusing], PATIENT), alice, store);
    ledger.stalled = true;
    await assert.rejects(wallet.cancel(transfer), { code: "pending" });
    assert.deepEqual(await wallet.history(), [{ state: "pending", transfer, pause: "cancelling" }]);

    ledger.stalled = false;
    await open().sync();
    assert.deepEqual([await states(open()), received(ledger)], [["cancelled"], "0"]);
    // Whoever kept its bytes can do nothing with them, and the order can be paid afresh.
    assert.equal(ledger.submit(signTransfer(network, alice, transfer)), "conflict");
    await open().pay(order(450));
    assert.equal(received(ledger), "450");
  });

  test("is left to a validator that holds it, and is neither sent nor contested", async (t) => {
    const { ledger, open } = await timedOut(t);
    const wallet = open();
    await wallet.refresh();
    ledger.stalled = true;
    ledger.submit(signTransfer(network, alice, transfer));
    ledger.stalled = false;
    const submit = t.mock.method(ledger, "submit");
    const read = ledger.readLane.bind(ledger);
    // The validator finishes it only as the wallet makes its third read.
    t.mock.method(ledger, "readLane").mock.mockImplementationOnce((query: Parameters<typeof read>[0]) => {
      ledger.deliver(certify(transfer));
      return read(query);
    }, 2);
    assert.equal((await wallet.cancel(transfer)).state, "confirmed");
    assert.deepEqual([amounts(ledger), ledger.equivocations], [[450], 0]);
    assert.equal(submit.mock.callCount(), 0);
  });

  test("cannot be swapped for another by whoever names it", async (t) => {
    const { ledger, open } = await timedOut(t);
    await assert.rejects(open().resend({ ...transfer, amount: "451" }), { code: "invalid" });
    assert.equal(ledger.seen.size, 0);
  });
});

test("only an open invoice is paid, and no more than is due", async (t) => {
  const ledger = new Ledger();
  const wallet = new Wallet(
    new Client(network, [await gateway(t, ledger)], PATIENT),
    alice,
    fileStore(scratch(t)),
  );
  let invoice: unknown;
  const origin = await shop(t, key(0x51).address, () => invoice);
  const link = formatLink(network, signLink(network, key(0x51), order(450), { origin }));

  for (const [state, due, code] of [
    ["cancelled", "450", "invoice_closed"],
    ["paid", "0", "invoice_closed"],
    ["expired", "450", "expired"],
    ["open", "50", "partly_paid"],
  ]) {
    invoice = { state, due };
    await assert.rejects(wallet.payLink(link), { code });
    await assert.rejects(wallet.pay({ ...parseLink(network, link), amount: 450n }), { code });
  }
  invoice = "nonsense";
  await assert.rejects(wallet.payLink(link), { code: "shop_unreachable" });
  assert.equal(ledger.seen.size, 0);

  invoice = { state: "open", due: "450" };
  const receipt = await wallet.payLink(link);
  invoice = { state: "paid", due: "0" };
  assert.deepEqual([await wallet.payLink(link), amounts(ledger)], [receipt, [450]]);
});

test("a device whose gateway holds a rival finishes that, and takes its own nowhere else", async (t) => {
  const ledger = new Ledger();
  const rival = signTransfer(network, alice, { ...transfer, amount: "7" });
  const honest = await gateway(t, ledger);
  const holder = await serve(t, async (request, response) => {
    const path = request.url!.replace(/^\/salt\d+/, "");
    const body = await text(request);
    if (path !== "/v1/transfers") return forward(honest + path, body, response);
    const posted = JSON.parse(body);
    if (posted.signature === rival.signature) return response.end(JSON.stringify(ledger.submit(rival)));
    const proof = { first: rival, second: posted };
    return response.writeHead(409).end(JSON.stringify({ code: "conflict", retry: false, proof }));
  });
  const client = new Client(network, inOrderFor(alice.address, [holder, honest]), PATIENT);
  await assert.rejects(new Wallet(client, alice, fileStore(scratch(t))).pay(order(450)), { code: "beaten" });
  assert.deepEqual([amounts(ledger), ledger.equivocations], [[7], 0]);
});
