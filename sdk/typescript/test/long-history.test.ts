// A restored wallet must see all that its key has sent before it pays, so what that costs must grow slowly.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { receiptsOf } from "../src/receipt.ts";
import { certifyRun, gateway, Ledger } from "./support/fake.ts";
import { reference, scratch, serve } from "./support/harness.ts";
import { alice, carol, network } from "./support/vectors.ts";

test("a payout of 4,096 rows is recalled in a few pages, once, and none of it is paid again", async (t) => {
  const order = (number: number) => ({
    recipient: carol.address,
    amount: 1n,
    reference: reference(number + 1),
  });
  const run = Array.from({ length: 4096 }, (_, sequence) => ({
    ...order(sequence),
    amount: "1",
    sender: alice.address,
    sequence,
  }));
  const bundle = certifyRun(run);
  const ledger = new Ledger();
  const receipts = receiptsOf(bundle);
  ledger.receipts.push(...receipts);

  let pages = 0;
  const indexer = await serve(t, async ({ url }, response) => {
    const { pathname, searchParams } = new URL(url!, "http://indexer");
    if (pathname !== "/v1/transfers") return response.writeHead(404).end('{"code":"not_found"}');
    pages++;
    const from = Number(searchParams.get("cursor"));
    const end = Math.min(from + Number(searchParams.get("limit") ?? 50), run.length);
    // As an indexer must, each page repeats all of the run that came before it.
    const inclusions = [receipts[from]!.inclusion, ...bundle.inclusions.slice(from + 1, end)];
    return response.end(
      JSON.stringify({ bundles: [{ ...bundle, inclusions }], cursor: `${end}`, more: end < run.length }),
    );
  });
  const pruned = await gateway(t, ledger, (answer, path) =>
    path.includes("/receipts/") ? "not_found" : answer,
  );
  const client = new Client(network, [pruned], { timeoutMs: 120_000, indexers: [indexer] });
  const store = fileStore(scratch(t));

  assert.equal((await new Wallet(client, alice, store).pay(order(5000))).inclusion.transfer.sequence, 4096);
  assert.equal((await new Wallet(client, alice, store).pay(order(3000))).inclusion.transfer.sequence, 3000);
  assert.deepEqual([pages, ledger.receipts.length], [6, 4097]);
});
