// An answer that never ends is still given up after a garbage collection (Z1200).

import assert from "node:assert/strict";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { checkShop, Client, signLink } from "../src/index.ts";
import { serve } from "./support/harness.ts";
import { order } from "./support/orders.ts";
import { alice, network } from "./support/vectors.ts";

test("a shop, a gateway or a feed that stalls holds no call for ever", { timeout: 120_000 }, async (t) => {
  setFlagsFromString("--expose-gc");
  const collect = runInNewContext("gc");
  const collecting = setInterval(() => collect(), 500);
  t.after(() => clearInterval(collecting));
  const origin = await serve(t, async (_, response) => response.write(" "));
  const client = new Client(network, [origin], { timeoutMs: 5000 });
  const stop = new AbortController();
  const feed = client.subscribe(alice.address, { signal: stop.signal }).next();

  await Promise.all([
    assert.rejects(checkShop(network, signLink(network, alice, order(1), { origin })), {
      code: "shop_unreachable",
    }),
    assert.rejects(client.balance(alice.address), { code: "unreachable" }),
  ]);
  stop.abort();
  assert.ok((await feed).done);
});
