// Kept connections that die without a word, as after a change of network (Z3103).

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import type { Socket } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Client, signTransfer, type SignedTransfer } from "../src/index.ts";
import { sleep } from "../src/time.ts";
import { certify } from "./support/fake.ts";
import { serve } from "./support/harness.ts";
import { order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

/** How many connections the client keeps. */
const KEPT = 3;

const signed = (sequence: number) =>
  signTransfer(network, alice, { ...order(5), amount: "5", sender: alice.address, sequence });

/** A client of one gateway, all of whose connections have died. */
async function afterChangeOfNetwork(t: TestContext, backlog: boolean) {
  const [dead, news, heard] = [new Set<Socket>(), new EventEmitter(), { lost: 0, answered: 0 }];
  const url = await serve(t, async (request, response) => {
    if (dead.has(request.socket)) return heard.lost++;
    response.setHeader("keep-alive", "timeout=600");
    if (request.url === "/v1/pulse")
      return response.end(JSON.stringify({ backlog }), () => news.emit("pulse"));
    const { transfer } = (await json(request)) as SignedTransfer;
    if (transfer.sequence >= KEPT) heard.answered++;
    else if (dead.add(request.socket).size < KEPT) await once(news, "together");
    else news.emit("together");
    return response.end(JSON.stringify(certify(transfer)));
  });
  const client = new Client(network, [url], { timeoutMs: 3_600_000 });
  await Promise.all(Array.from({ length: KEPT }, (_, sequence) => client.submit(signed(sequence))));
  // A connection is free only some turns of the event loop after its answer.
  for (let turn = 0; turn < 10; turn++) await sleep(5);
  return { client, news, heard };
}

test("a payment leaves a dead connection", async (t) => {
  const { client, heard } = await afterChangeOfNetwork(t, false);
  // That is less than any connection's own limit.
  await client.timed(Infinity, AbortSignal.timeout(30_000)).submit(signed(KEPT));
  assert.ok(heard.lost > 0);
});

test("a gateway with a backlog is sent no copy", async (t) => {
  const { client, news, heard } = await afterChangeOfNetwork(t, true);
  const stop = new AbortController();
  const paying = client.timed(Infinity, stop.signal).submit(signed(KEPT));
  for (const _ of [1, 2]) await once(news, "pulse");
  stop.abort();
  await assert.rejects(paying, { code: "pending" });
  assert.equal(heard.answered, 0);
});
