// A payment whose receipt the wallet has verified is reported as that receipt says, wherever it was found or kept.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Client, signTransfer, Wallet, type Store } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { certify, gateway, indexer, Ledger } from "./support/fake.ts";
import { forward, scratch, serve } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

for (const state of ["confirmed", "beaten"])
  test(`a payment is ${state} once the account's history shows its slot`, async (t) => {
    const ledger = new Ledger();
    const pruning = await gateway(t, ledger, (answer, path) =>
      answer === "pending" || path.includes("/receipts/") ? "not_found" : answer,
    );
    const client = new Client(network, [pruning], {
      timeoutMs: 120_000,
      indexers: [await indexer(t, ledger)],
    });
    const wallet = new Wallet(client, alice, fileStore(scratch(t)));
    ledger.stalled = true;
    await assert.rejects(wallet.pay(order(1)), { code: "pending" });
    ledger.stalled = false;

    const [own] = ledger.locks(alice.address);
    ledger.submit(
      state === "beaten" ? signTransfer(network, alice, { ...own!.transfer, amount: "7" }) : own!,
    );
    await wallet.sync();
    assert.equal((await wallet.history())[0]!.state, "unproved");

    await wallet.statement.reconcile();
    assert.equal((await wallet.history())[0]!.state, state);
    assert.deepEqual(await wallet.pay(order(1)), ledger.receipts.at(-1));
    assert.deepEqual(amounts(ledger), state === "beaten" ? [7, 1] : [1]);
  });

test("a payment is not reported as failed because its receipt cannot be stored", async (t) => {
  const ledger = new Ledger();
  const client = new Client(network, [await gateway(t, ledger)], { timeoutMs: 120_000 });
  const disk = fileStore(scratch(t));
  const nearlyFull: Store = {
    ...disk,
    create: (folder, name, value) =>
      folder.endsWith("/receipts") ? Promise.reject(new Error("ENOSPC")) : disk.create(folder, name, value),
  };
  assert.deepEqual(await new Wallet(client, alice, nearlyFull).pay(order(1)), ledger.receipts[0]);

  const mended = new Wallet(client, alice, disk);
  assert.deepEqual(await mended.pay(order(1)), ledger.receipts[0]);
  assert.deepEqual([amounts(ledger), (await mended.history())[0]!.state], [[1], "confirmed"]);
});

test("a receipt that cannot be stored, and that no validator has seen, does not make the wallet spin", async (t) => {
  // The slot is contested, so reads do not wait for it. The gateway gives the certificate to the wallet alone.
  const ledger = new Ledger();
  const inner = await gateway(t, ledger);
  let sends = 0;
  const url = await serve(t, async (request, response) => {
    if (!["/v1/transfers", "/v1/receipts"].includes(request.url!))
      return forward(inner + request.url, await text(request), response);
    const body = JSON.parse(Buffer.concat(await request.toArray()).toString());
    if (request.url === "/v1/receipts") {
      ledger.receipts.push(body);
      return response.end('{"state":"settled"}');
    }
    if (body.transfer.sequence > 0) return response.end(JSON.stringify(ledger.submit(body)));
    // This ends a spin.
    if (++sends === 20) isFull = false;
    return response.end(JSON.stringify(certify(body.transfer)));
  });
  const disk = fileStore(scratch(t));
  let isFull = true;
  const wallet = new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, {
    ...disk,
    create: (folder, name, value) =>
      isFull && folder.endsWith("/receipts")
        ? Promise.reject(new Error("ENOSPC"))
        : disk.create(folder, name, value),
  });

  await wallet.pay(order(1));
  await assert.rejects(wallet.sync(), /ENOSPC/, "it sent the same transfer 20 times");
  isFull = false;
  assert.equal((await wallet.pay(order(2))).inclusion.transfer.sequence, 1);
});
