// A payment that its payer or its shop has given up is not sent, and "cancelled" is said only of an order that nobody paid.

import { ed25519 } from "@noble/curves/ed25519.js";
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { text } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";
import {
  Client,
  formatLink,
  NO_REFERENCE,
  parseLink,
  parseTransferCode,
  signLink,
  signTransfer,
} from "../src/index.ts";
import { toAddress, Wallet } from "../src/index.ts";
import { CALL_OFF } from "../src/lane.ts";
import { fileStore } from "../src/node.ts";
import { Outbox } from "../src/outbox.ts";
import { PATIENCE_MS } from "../src/rules.ts";
import { sleep } from "../src/time.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { forward, scratch, serve, shop } from "./support/harness.ts";
import { leave, order } from "./support/orders.ts";
import { alice, carol, key, network } from "./support/vectors.ts";

const transfer = { ...order(450), amount: "450", sender: alice.address, sequence: 0 };
const callOff = { ...transfer, recipient: alice.address, amount: "1", reference: CALL_OFF };
const OPEN = { state: "open", due: "450" };

async function scene(t: TestContext) {
  const [ledger, store] = [new Ledger(), fileStore(scratch(t))];
  const world = { invoice: OPEN as unknown, hides: "nothing", hidesReads: false };
  const url = await gateway(t, ledger, (answer, path) =>
    answer === "pending" || path.endsWith(world.hides) || (world.hidesReads && path.includes("/reads"))
      ? "not_found"
      : answer,
  );
  const client = new Client(network, [url], { timeoutMs: 120_000 });
  const origin = await shop(t, key(0x51).address, () => world.invoice);
  const link = formatLink(network, signLink(network, key(0x51), order(450), { origin }));
  const open = () => new Wallet(client, alice, store);
  /** Signs a payment, which is lost on its way. */
  const lose = async (pay = (wallet: Wallet) => wallet.payLink(link)) => {
    ledger.stalled = true;
    await assert.rejects(pay(open()), { code: "pending" });
    ledger.seen.clear();
    ledger.stalled = false;
  };
  const elsewhere = (fields: object) =>
    ledger.submit(signTransfer(network, alice, { ...transfer, ...fields }));
  const received = () => Number(ledger.counters(carol.address).credited);
  const outbox = new Outbox(store, network.id, alice.address);
  return { ledger, store, outbox, world, client, link, open, lose, elsewhere, received };
}

describe("a payment that was lost on its way", { concurrency: true }, () => {
  const ways = {
    payLink: (wallet: Wallet, link: string) => wallet.payLink(link),
    pay: (wallet: Wallet) => wallet.pay(order(450)),
    resend: (wallet: Wallet) => wallet.resend(transfer),
    sync: (wallet: Wallet) => wallet.sync(),
  };
  for (const [name, send] of Object.entries(ways)) {
    test(`is not sent by ${name} once its invoice has closed (F17)`, async (t) => {
      for (const [state, due, unwanted] of [
        ["cancelled", "450"],
        ["paid", "0"],
        ["expired", "450"],
        ["open", "449", "partly_paid"],
      ]) {
        const { ledger, world, link, open, lose } = await scene(t);
        await lose();
        for (world.invoice of [{ state, due }, OPEN])
          await assert.rejects(send(open(), link), { code: "pending", message: /until you cancel it/ });
        await open().refresh({ forOffline: true });
        await assert.rejects(open().pay(order(7)), { code: "blocked" });
        await assert.rejects(open().signOffline(order(450)), { code: "blocked" });
        const [sent] = await open().history();
        assert.deepEqual(
          [ledger.seen.size, sent?.state === "pending" && sent.unwanted],
          [0, unwanted ?? state],
        );
      }
    });

    test(`is sent by ${name} only when its shop answers (F17)`, async (t) => {
      const { ledger, world, link, open, lose, received } = await scene(t);
      await lose();
      world.invoice = "nonsense";
      await assert.rejects(send(open(), link), { code: "pending", message: /shop could not be asked/ });
      assert.equal(ledger.seen.size, 0);
      world.invoice = OPEN;
      await send(open(), link);
      assert.equal(received(), 450);
    });
  }

  for (const how of ["as a lock", "in a conflict"])
    test(`is not sent by cancel, though a gateway shows it ${how} (Z3002, Z3401)`, async (t) => {
      const { ledger, store, lose, received } = await scene(t);
      await lose();
      const first = signTransfer(network, alice, transfer);
      const honest = await gateway(t, ledger, (answer, path) =>
        how === "as a lock" && path.endsWith("/lanes") ? { locks: [first] } : answer,
      );
      let hasRefused = how === "as a lock";
      const url = await serve(t, async (request, response) => {
        const body = await text(request);
        if (hasRefused || request.url !== "/v1/transfers")
          return forward(honest + request.url, body, response);
        hasRefused = true;
        const proof = { first, second: JSON.parse(body) };
        return response.writeHead(409).end(JSON.stringify({ code: "conflict", proof, retry: true }));
      });
      const wallet = new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, store);
      assert.equal((await wallet.cancel(transfer)).state, "cancelled");
      assert.deepEqual([received(), ledger.seen.size], [0, 1]);
    });

  test("is paid if it arrived after all, whatever its shop says", async (t) => {
    for (const invoice of [{ state: "paid", due: "0" }, "nonsense"]) {
      const { world, link, open, lose, elsewhere } = await scene(t);
      await lose();
      elsewhere({});
      world.invoice = invoice;
      assert.deepEqual((await open().payLink(link)).inclusion.transfer, transfer);
    }
  });

  test("needs no read once it has itself closed its invoice (Z1662)", async (t) => {
    const { world, outbox, link, open, lose, elsewhere } = await scene(t);
    await lose();
    elsewhere({});
    await outbox.giveUp(0, "paid");
    Object.assign(world, { invoice: { state: "paid", due: "0" }, hidesReads: true });
    assert.deepEqual((await open().payLink(link)).inclusion.transfer, transfer);
  });

  test("is not sent by another call when its own was killed (F23)", async (t) => {
    const { ledger, outbox, open, received } = await scene(t);
    await leave(outbox, transfer, { unaskedUntil: Date.now() / 1000 + 4 });
    await open().refresh();
    await assert.rejects(open().pay(order(7)), { code: "blocked" });
    assert.equal(ledger.seen.size, 0);
    await open().resend(transfer);
    assert.equal(received(), 450);
  });

  test("is not sent by cancelling a later one (F31)", async (t) => {
    const { ledger, outbox, open, lose, received } = await scene(t);
    await lose((wallet) => wallet.pay(order(450)));
    const later = { ...transfer, sequence: 1, amount: "7" };
    await leave(outbox, later);
    await assert.rejects(open().cancel(later), { code: "pending", message: /earlier payment of 4\.50/ });
    assert.equal(ledger.seen.size, 0);
    for (const it of [transfer, later]) assert.equal((await open().cancel(it)).state, "cancelled");
    assert.equal(received(), 0);
  });

  test("is not paid by a call that begins before its cancel is answered (Z7801)", async (t) => {
    const { outbox, open, lose, received } = await scene(t);
    await lose((wallet) => wallet.pay(order(450)));
    const wallet = open();
    await outbox.withdraw(0);
    const cancelling = wallet.cancel(transfer);
    const retry = assert.rejects(wallet.pay(order(450)), { code: "cancelled" });
    assert.equal((await cancelling).state, "cancelled");
    await retry;
    assert.equal(received(), 0);
    await wallet.pay(order(450));
    assert.equal(received(), 450);
  });

  test("expected to fail: is not paid by another process's call that begins during its cancel (Z7801)", async (t) => {
    const { outbox, open, lose, received } = await scene(t);
    await lose((wallet) => wallet.pay(order(450)));
    await outbox.withdraw(0);
    await Promise.allSettled([open().cancel(transfer), open().pay(order(450))]);
    assert.equal(received(), 450);
  });

  test("expected to fail: cannot be finished in the next slot, once it is called off (Z7753)", async (t) => {
    const { open, lose, elsewhere, received } = await scene(t);
    await lose((wallet) => wallet.pay(order(450)));
    elsewhere({ amount: "7" });
    assert.match((await open().cancel(transfer)).state, /cancelled|beaten/);
    elsewhere({ sequence: 1 });
    assert.equal(received(), 457);
  });

  test("is not called cancelled if another device has paid its order (F1)", async (t) => {
    for (const winner of [callOff, { amount: "7" }]) {
      const { world, open, lose, elsewhere } = await scene(t);
      await lose();
      elsewhere(winner);
      elsewhere({ sequence: 1 });
      world.hides = "/receipts/1";
      await assert.rejects(open().cancel(transfer), { code: "unsure" });
      world.hides = "nothing";
      for (const sent of [await open().cancel(transfer), await open().resend(transfer)])
        assert.deepEqual([sent.state, sent.transfer.sequence], ["confirmed", 1]);
      assert.deepEqual(
        (await open().history()).map((it) => "order" in it && it.order),
        [false, "paid"],
      );
    }
  });

  test("is not called cancelled by a wallet that has read nothing yet (Z1264)", async (t) => {
    const { world, open, lose, elsewhere } = await scene(t);
    await lose();
    elsewhere(callOff);
    elsewhere({ sequence: 1, amount: "7" });
    world.hides = "/receipts/1";
    await assert.rejects(open().cancel(transfer), { code: "unsure" });
    const reopened = open();
    const doubts = async () => (await reopened.history()).flatMap((it) => ("order" in it ? [it.order] : []));
    assert.deepEqual(await doubts(), ["unsure"]);
    world.hides = "nothing";
    await reopened.recall();
    assert.deepEqual(await doubts(), []);
  });

  test("is cancelled, though the first half of its order was paid", async (t) => {
    const { ledger, open, lose, received } = await scene(t);
    await open().pay(order(450));
    await lose((wallet) => {
      // Its marker goes through.
      ledger.stalled = false;
      ledger.once("settled", () => (ledger.stalled = true));
      return wallet.pay({ ...order(450), again: true });
    });
    assert.deepEqual(
      [(await open().cancel({ ...transfer, sequence: 2 })).state, received()],
      ["cancelled", 450],
    );
  });
});

describe("a payment that is cancelled while it is being sent", { concurrency: true }, () => {
  /** A wallet whose gateway loses slot 0's payment, and nothing else. */
  async function losing(t: TestContext, { ledger, store }: Awaited<ReturnType<typeof scene>>) {
    const [behind, events] = [await gateway(t, ledger), new EventEmitter()];
    const url = await serve(t, async (request, response) => {
      const body = await text(request);
      if (!body.includes('"450"') || !/"sequence":0\b/.test(body))
        return forward(behind + request.url, body, response);
      events.emit("lost");
      response.destroy();
    });
    const wallet = new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, store);
    return { wallet, lost: once(events, "lost") };
  }

  test("is not signed anew by a repeat, running or queued, but is by a later call (Z1260)", async (t) => {
    const it = await scene(t);
    await it.lose();
    const { wallet, lost } = await losing(t, it);
    const repeats = [1, 2].map(() => wallet.payLink(it.link).catch(({ code }) => code));
    await lost;
    const { state } = await wallet.cancel(transfer);
    assert.deepEqual([state, ...(await Promise.all(repeats))], Array(3).fill("cancelled"));
    assert.equal(it.received(), 0);
    await wallet.payLink(it.link);
    assert.equal(it.received(), 450);
  });

  test("stops, though its shop is silent (Z1261)", async (t) => {
    const it = await scene(t);
    const { wallet, lost } = await losing(t, it);
    const paying = wallet.payLink(it.link).catch(({ code }) => code);
    await lost;
    it.world.invoice = "nonsense";
    const { state } = await wallet.cancel(transfer);
    assert.deepEqual([state, await paying, it.received()], ["cancelled", "cancelled", 0]);
  });
});

test("a repeat goes by its own needsShop (Z1263)", async (t) => {
  for (const needsShop of [true, false]) {
    const { world, link, open, lose, received } = await scene(t);
    const payment = { ...parseLink(network, link), amount: 450n, atTill: true };
    await lose((wallet) => wallet.pay({ ...payment, needsShop }));
    world.invoice = "nonsense";
    await assert.rejects(open().payLink(link), { code: "pending" });
    await open().pay({ ...payment, needsShop: false });
    assert.equal(received(), 450);
  }
});

test("an order is one payment by every path, on every device (F3, F5, F19, F21)", async (t) => {
  const { client, link, open, received } = await scene(t);
  await open().refresh({ forOffline: true });
  await open().signOffline(order(450));
  await assert.rejects(open().pay(order(7)), { code: "blocked" });
  assert.equal(received(), 0);
  for (const wallet of [open(), new Wallet(client, alice, fileStore(scratch(t)))]) {
    assert.deepEqual((await wallet.payLink(link)).inclusion.transfer, transfer);
    assert.deepEqual((await wallet.pay(order(450))).inclusion.transfer, transfer);
    assert.deepEqual(parseTransferCode(await wallet.signOffline(order(450))).transfer, transfer);
  }
  assert.equal(received(), 450);
});

test("an invoice that closes at a signer's prompt is not paid (F33)", async (t) => {
  const { store, world, client, link, elsewhere, received } = await scene(t);
  const { secretKey, publicKey } = ed25519.keygen();
  const signBytes = async (bytes: Uint8Array) => {
    world.invoice = { state: "cancelled", due: "450" };
    await sleep(PATIENCE_MS + 100);
    return ed25519.sign(bytes, secretKey);
  };
  const wallet = new Wallet(client, { address: toAddress(publicKey), signBytes }, store);
  elsewhere({ recipient: wallet.address, amount: "5000" });
  await assert.rejects(wallet.payLink(link), { code: "pending", message: /shop has cancelled/ });
  assert.equal(received(), 0);
});

test("a call stops its retries when the invoice closes", async (t) => {
  const { ledger, store, world, link } = await scene(t);
  ledger.stalled = true;
  const losing = await gateway(t, ledger, (answer) => {
    if (answer === "pending") world.invoice = { state: "cancelled", due: "450" };
    ledger.seen.clear();
    return answer;
  });
  const wallet = new Wallet(new Client(network, [losing], { timeoutMs: 120_000 }), alice, store);
  await assert.rejects(wallet.payLink(link), { code: "pending", message: /shop has cancelled/ });
});

test("a shop that cannot be asked is paid only on the caller's word (T3)", async (t) => {
  const { world, link, open, received } = await scene(t);
  const payment = { ...parseLink(network, link), amount: 450n };
  world.invoice = "nonsense";
  await assert.rejects(open().pay(payment), { code: "shop_unreachable" });
  assert.deepEqual(await open().history(), []);
  await open().pay({ ...payment, needsShop: false });
  assert.equal(received(), 450);
});

test("no link has a reference of zeros (F12)", () => {
  assert.throws(() => formatLink(network, { ...order(1), reference: NO_REFERENCE }), { code: "link" });
  assert.throws(() => parseLink(network, `lantern:${carol.address}?reference=${NO_REFERENCE}`), {
    code: "link",
  });
});

test("a gateway's redirect is not followed (F34)", async (t) => {
  const followed: string[] = [];
  const other = await serve(t, async ({ url }, response) => response.end(`${followed.push(url!)}`));
  for (const path of ["/v1/reads", "/payments"]) {
    const stop = new AbortController();
    let asked = 0;
    const liar = await serve(t, async ({ url }, response) => {
      if (url!.includes(path) && ++asked > 1) stop.abort();
      response.writeHead(307, { location: other + url }).end();
    });
    const client = new Client(network, [liar], { timeoutMs: 120_000 }).timed(Infinity, stop.signal);
    if (path === "/payments") await client.subscribe(alice.address, { signal: stop.signal }).next();
    else await assert.rejects(client.balance(alice.address), { code: "unreachable" });
    assert.deepEqual([asked > 0, followed], [true, []]);
  }
});

test("a shop's answer is limited in bytes (F36)", async (t) => {
  const keys = { link_keys: [key(0x51).address], note: "茶".repeat(7000) };
  const origin = await serve(t, async (_, response) => response.end(JSON.stringify(keys)));
  const link = formatLink(network, signLink(network, key(0x51), order(450), { origin }));
  await assert.rejects((await scene(t)).open().payLink(link), { code: "shop_unreachable" });
});
