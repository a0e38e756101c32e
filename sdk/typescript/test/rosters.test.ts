// Learning that a network which was founded before lanes can thaw.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Network } from "../src/index.ts";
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
