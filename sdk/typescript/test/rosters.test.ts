// Learning that a network which was founded before lanes can thaw, and that keys have changed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Network, verifyReceipt } from "../src/index.ts";
import { verifyWitnessed } from "../src/read.ts";
import { serve } from "./support/harness.ts";
import { vectors } from "./support/vectors.ts";

const forgeries = vectors.bad_rosters.map(({ json }: { json: unknown }) => json);

test("only a quorum's opening of the next roster lets a network thaw", () => {
  const network = new Network(vectors.genesis.json);
  for (const forgery of forgeries) assert.throws(() => network.follow([forgery]), { code: "invalid" });
  assert.equal(network.canThaw, false);
  for (const _ of [1, 2]) network.follow([vectors.roster.json]);
  assert.deepEqual([network.canThaw, network.roster], [true, 1]);
});

test("gateways that forge, hide or say nothing neither fool a client nor keep an honest one's roster from it", async (t) => {
  const listing = (rosters: unknown[]) =>
    serve(t, async (_, response) => void response.end(JSON.stringify({ rosters })));
  const hostile = await Promise.all([listing([]), ...forgeries.map((it: unknown) => listing([it]))]);
  const network = new Network(vectors.genesis.json);
  assert.equal(await new Client(network, hostile).canThaw(), false);

  const gateways = [await serve(t, async () => {}), ...hostile, await listing([vectors.roster.json])];
  assert.equal(await new Client(network, gateways).canThaw(), true);
});

const { handovers } = vectors;

test("a receipt verifies by the committee that it names, and a read only by the newest", () => {
  const network = new Network(vectors.genesis.json);
  for (const known of [0, 1, 2]) {
    network.follow(handovers.rosters.slice(0, known));
    if (known === 1)
      assert.throws(() => network.follow([handovers.opened_by_retired_keys]), { code: "invalid" });
    for (const committee of [0, 1, 2]) {
      const receipt = () => verifyReceipt(network, handovers.receipts[committee]);
      const read = () => verifyWitnessed(network, vectors.query, handovers.reads[committee]);
      if (committee <= known) receipt();
      else assert.throws(receipt, { code: "unknown_committee" });
      if (committee === known) read();
      else assert.throws(read, { code: "invalid" });
    }
  }
  for (const bad of handovers.bad_receipts)
    assert.throws(() => verifyReceipt(network, bad), { code: "invalid" });
});

test("a client that is told of a new committee fetches its rosters, asks again, and offers them to be stored", async (t) => {
  const receipt = handovers.receipts[2];
  const gateway = await serve(t, async (request, response) => {
    response.setHeader("lantern-committee", "2");
    if (request.url!.startsWith("/v1/rosters")) response.end(JSON.stringify({ rosters: handovers.rosters }));
    else if (request.url!.endsWith("committee=2")) response.end(JSON.stringify(receipt));
    else response.writeHead(426).end("{}");
  });
  const network = new Network(vectors.genesis.json);
  let stored: unknown;
  network.onNewKeys = (rosters) => {
    stored = rosters;
  };
  const { transfer } = receipt.inclusion;
  assert.deepEqual(await new Client(network, [gateway]).receipt(transfer), receipt);
  assert.deepEqual(stored, handovers.rosters);
  assert.deepEqual(await new Client(new Network(vectors.genesis.json), [gateway]).verify(receipt), transfer);
});
