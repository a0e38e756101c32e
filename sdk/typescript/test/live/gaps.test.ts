// Real validators say which payments a read counted, in the bytes that this SDK expects.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Gaps } from "../../src/gaps.ts";
import { Gateways } from "../../src/gateways.ts";
import { forward, serve } from "../support/harness.ts";
import { localnet } from "../support/localnet.ts";
import { carol } from "../support/vectors.ts";

test("a gap is disproved though a payment arrives during the read, and only if that payment is held", async (t) => {
  const { network, gateways, funded } = await localnet(t);
  const { wallet } = await funded("10");
  let isShown = true;
  const url = await serve(t, async (request, response) => {
    if (request.url === "/v1/reads") {
      const { inclusion } = await wallet.pay({ recipient: carol.address, amount: 5n });
      if (isShown) gaps.add([inclusion.transfer]);
    }
    await forward(gateways[0] + request.url!, await text(request), response);
  });
  const gaps = new Gaps(network, new Gateways(network, [url]), new Set([carol.address]), {
    opening: 0n,
    transfers: [],
  });
  const verdicts = gaps.verdicts(t.signal);
  const isGap = async () => {
    gaps.check("oldest");
    const { value } = await verdicts.next();
    value.release();
    return value.isGap;
  };

  // A proof that a busy machine does not finish in time reports the gap, which is safe.
  for (let tries = 1; await isGap(); tries++) assert.ok(tries < 10, "no gap was disproved");
  isShown = false;
  assert.equal(await isGap(), true);
});
