// A gateway's gap reaches the subscriber only if a quorum read cannot disprove it.

import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";
import { join, u32 } from "../src/bytes.ts";
import { hash } from "../src/crypto.ts";
import { Gaps } from "../src/gaps.ts";
import { Gateways } from "../src/gateways.ts";
import { Client, signTransfer, type FeedOptions } from "../src/index.ts";
import { readLeaf } from "../src/read.ts";
import type { ManyQuery } from "../src/read-many.ts";
import { sleep } from "../src/time.ts";
import { gateway, Ledger } from "./support/fake.ts";
import { serve } from "./support/harness.ts";
import { order } from "./support/orders.ts";
import { alice, carol, key, network } from "./support/vectors.ts";

interface Scene {
  /** The payment, counted from 1, that the feed leaves out. */
  hidden?: number;
  /** When a third payment of the same size settles: just before the read is answered, or just after. */
  third?: "before" | "after";
  isUndecided?: boolean;
  /** The opening balance that the indexer proves. The hidden payment then stands for it. */
  proves?: bigint;
  options?: (ledger: Ledger) => FeedOptions;
}

/** Carol is paid twice, and the feed claims a gap before the second. Says whether she is told of one. */
async function isToldOfGap(
  t: TestContext,
  { hidden, third, isUndecided = false, proves = 0n, options }: Scene,
): Promise<boolean> {
  const ledger = new Ledger();
  const pay = (sequence: number) =>
    ledger.submit(
      signTransfer(network, alice, { ...order(5), amount: "5", sender: alice.address, sequence }),
    );
  for (const sequence of [0, 1]) pay(sequence);
  ledger.undecided = isUndecided;
  const read = ledger.read.bind(ledger);
  t.mock.method(ledger, "read", (query: any) => {
    if (third === "before") pay(2);
    const proof = read(query);
    if (third === "after") pay(2);
    return proof;
  });
  const url = await gateway(t, ledger, (event) =>
    event.bundles
      ? { ...event, bundles: event.cursor === `${hidden}` ? [] : event.bundles, gap: event.cursor === "2" }
      : event,
  );

  const client = new Client(network, [url], { indexers: [url] });
  t.mock.method(client.indexers[0]!, "opening", async () => proves);
  const feed = client.subscribe(carol.address, options?.(ledger) ?? { cursor: "oldest" });
  // The cursor passes the gap only with the verdict on it.
  for await (const { cursor, gap } of feed) if (Number(cursor) >= 2 || gap) return gap;
  assert.fail("the feed ended");
}

describe("a gateway's gap", { concurrency: true }, () => {
  const holding = (ledger: Ledger) => ({ opening: 0n, transfers: ledger.transfers.slice(0, 1) });
  const scenes: Record<string, [Scene, boolean]> = {
    "is dropped if nothing was missed": [{}, false],
    "is dropped though a payment arrives during the read": [{ third: "before" }, false],
    "is dropped though the read is undecided": [{ isUndecided: true }, false],
    "is dropped after a restart, given what is held": [
      { options: (ledger) => ({ cursor: "1", holding: holding(ledger) }) },
      false,
    ],
    "is reported after a restart, if what is held is not given": [{ options: () => ({ cursor: "1" }) }, true],
    "is reported if what is held is overstated (U17)": [
      { hidden: 1, options: () => ({ cursor: "oldest", holding: { opening: 11n, transfers: [] } }) },
      true,
    ],
    "is reported if the opening balance is just what was missed (U17)": [
      { hidden: 1, options: () => ({ cursor: "oldest", holding: { opening: 5n, transfers: [] } }) },
      true,
    ],
    "is dropped if an indexer proves the opening balance": [
      {
        hidden: 1,
        proves: 5n,
        options: () => ({ cursor: "oldest", holding: { opening: 5n, transfers: [] } }),
      },
      false,
    ],
    "is dropped on the subscriber's word for the opening balance": [
      {
        hidden: 1,
        options: () => ({ cursor: "oldest", holding: { opening: 5n, trustOpening: true, transfers: [] } }),
      },
      false,
    ],
    "is reported if a payment was missed": [{ hidden: 1 }, true],
    "is reported though a later payment has the missed one's size": [{ hidden: 1, third: "after" }, true],
    "is reported though a held payment is shown again": [
      { hidden: 2, options: (ledger) => ({ cursor: "oldest", holding: holding(ledger) }) },
      true,
    ],
  };
  for (const [name, [scene, expected]] of Object.entries(scenes))
    test(name, async (t) => assert.equal(await isToldOfGap(t, scene), expected));
});

describe("a payment on its way is not called missing (Z800)", { concurrency: true }, () => {
  /** `read` says how many units Carol has been paid, and can `show` her a payment of one. */
  async function missing(t: TestContext, read: (show: (sequence: number) => void) => Promise<number>) {
    const show = (sequence: number) =>
      gaps.add([
        signTransfer(network, alice, { ...order(1), amount: "1", sender: alice.address, sequence }).transfer,
      ]);
    const url = await serve(t, async (request, response) => {
      if (request.url !== "/v1/reads/many") return response.end("{}");
      const { nonce, accounts } = (await json(request)) as ManyQuery;
      const paid = await read(show);
      const counters = [paid, 0].map((it) => ({
        next: 0,
        credited: `${it}`,
        debited: "0",
        undecided: paid === 0,
      }));
      const leaves = accounts.map((account, at) => hash("leaf", readLeaf({ nonce, account }, counters[at]!)));
      const readout = network.message(join(u32(2), hash("node", ...leaves)));
      const witnesses = Array.from({ length: network.quorum }, (_, signer) => {
        return {
          signer,
          changes: [],
          edges: null,
          signature: key(signer + 1).sign("lantern/readout", readout),
        };
      });
      return response.end(JSON.stringify({ leaf: 0, leaves: 2, counters, witnesses }));
    });
    const accounts = new Set([carol.address, alice.address]);
    const gaps: Gaps = new Gaps(network, new Gateways(network, [url]), accounts, { opening: 0n });
    gaps.check("oldest");
    return (await gaps.verdicts(t.signal).next()).value.missing;
  }

  test("if a busy list's feed is one payment behind", async (t) => {
    let paid = 0;
    const lack = await missing(t, async (show) => {
      if (paid > 1) show(paid - 2);
      return paid++;
    });
    assert.equal(lack, 0n);
  });

  test("if the read was slow", async (t) => {
    const lack = await missing(t, async (show) => {
      await sleep(4500);
      setTimeout(show, 700, 0);
      return 1;
    });
    assert.equal(lack, 0n);
  });
});

describe("a slow subscriber is told only of what its feed never shows (Z2120)", { concurrency: true }, () => {
  for (const hidden of [undefined, "3"])
    test(hidden ? "one payment" : "nothing", async (t) => {
      const ledger = new Ledger();
      for (let sequence = 0; sequence < 8; sequence++)
        ledger.submit(
          signTransfer(network, alice, { ...order(5), amount: "5", sender: alice.address, sequence }),
        );
      const url = await gateway(t, ledger, (it) =>
        it.bundles ? { ...it, bundles: it.cursor === hidden ? [] : it.bundles, gap: it.cursor === "1" } : it,
      );
      const options = { cursor: "oldest", holding: { opening: 0n, transfers: [] } };
      let storing: Promise<void> | undefined;
      for await (const { gap, missing, cursor } of new Client(network, [url]).subscribe(
        carol.address,
        options,
      )) {
        if (gap || cursor !== "oldest") return assert.equal(missing, hidden && "5");
        storing ??= sleep(7000);
        await storing;
      }
      assert.fail("the feed ended");
    });
});

// Bug W32.
describe("a subscriber whose witness has no place", { concurrency: true }, () => {
  for (const isHidden of [true, false])
    test(`is ${isHidden ? "told of a gap if its lead hides a payment" : "told of none otherwise"}`, async (t) => {
      const ledger = new Ledger();
      ledger.submit(
        signTransfer(network, alice, { ...order(5), amount: "5", sender: alice.address, sequence: 0 }),
      );
      const reads = t.mock.method(ledger, "read");
      const lead = await gateway(t, ledger, (it) => (it.bundles && isHidden ? { ...it, bundles: [] } : it));
      const full = await serve(t, async (_, response) =>
        response.writeHead(429, { "retry-after": "5" }).end(),
      );
      const feed = new Client(network, [lead, full]).subscribe(carol.address, {
        cursor: "oldest",
        signal: AbortSignal.timeout(60_000),
      });
      for await (const { gap } of feed)
        if (gap || (!isHidden && reads.mock.callCount() > 0)) return assert.equal(gap, isHidden);
      assert.fail("it relies on its lead");
    });
});

describe("of five gateways, a subscriber follows", { concurrency: true }, () => {
  for (const [name, cursor, expected] of [
    ["two while it proves that it lacks nothing", "oldest", 2],
    ["all if it is not known what it holds", "0", 5],
  ] as const)
    test(name, async (t) => {
      const ledger = new Ledger();
      ledger.submit(
        signTransfer(network, alice, { ...order(5), amount: "5", sender: alice.address, sequence: 0 }),
      );
      const opened = new Set<number>();
      const note = (index: number) =>
        gateway(t, ledger, (it) => {
          if (it.bundles) opened.add(index);
          return it;
        });
      const urls = await Promise.all([0, 1, 2, 3, 4].map(note));
      const stop = new AbortController();
      const feed = new Client(network, urls).subscribe(carol.address, { cursor, signal: stop.signal });
      const reading = (async () => {
        for await (const { gap } of feed) assert.ok(!gap);
      })();
      while (opened.size < expected) await sleep(100);
      // Any more would have been opened together with the last of those.
      await sleep(1000);
      stop.abort();
      await reading;
      assert.equal(opened.size, expected);
    });
});

test("a list that no gateway has room for is an error (Z3201)", async (t) => {
  const full = () => serve(t, async (_, response) => response.writeHead(413).end());
  const client = new Client(network, [await full(), await full()]);
  const feed = client.subscribe([carol.address, alice.address], { signal: AbortSignal.timeout(60_000) });
  const read = async () => {
    for await (const { receipts } of feed) assert.deepEqual(receipts, []);
  };
  await assert.rejects(read, { code: "too_large" });
});

describe("a gap that only a witness admits is reported (Z5207)", { concurrency: true }, () => {
  for (const holding of [undefined, { opening: 0n, transfers: [] }])
    test(holding ? "once it cannot be disproved" : "at once", async (t) => {
      const ledger = new Ledger();
      for (const sequence of [0, 1])
        ledger.submit(
          signTransfer(network, alice, { ...order(5), amount: "5", sender: alice.address, sequence }),
        );
      const pruned = (admits: boolean) =>
        gateway(t, ledger, (event) =>
          event.cursor === "1" ? { ...event, bundles: [], gap: admits } : event,
        );
      const client = new Client(network, [await pruned(false), await pruned(true)]);
      const signal = AbortSignal.timeout(120_000);
      for await (const { gap } of client.subscribe(carol.address, { cursor: "0", holding, signal }))
        if (gap) return;
      assert.fail("no gap was reported");
    });
});
