// Gateways that hang or lose their quorum, and the copies that must not follow.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Condition, Pulses } from "../src/health.ts";
import { Client, NO_REFERENCE, signTransfer } from "../src/index.ts";
import { sendWithRetries } from "../src/retry.ts";
import { sleep } from "../src/time.ts";
import { gateway, inOrderFor, Ledger } from "./support/fake.ts";
import { serve } from "./support/harness.ts";
import { alice, bob, network } from "./support/vectors.ts";

const urls = inOrderFor(alice.address, ["https://a.example", "https://b.example", "https://c.example"]);

/** What happens in `spanMs` on a mock clock, if no gateway confirms. A `pulse` gives a condition, and how long it takes. */
async function requests(
  t: TestContext,
  pulse: (place: number, now: number) => [Condition, number],
  spanMs = 4000,
  hasCopy = false,
) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  const clock = t.mock.method(performance, "now", () => now);
  const pulses = new Pulses(urls, async (url, signal) => {
    const [condition, ms] = pulse(urls.indexOf(url), now);
    await sleep(ms, signal);
    signal.throwIfAborted();
    return { condition, isPulse: true };
  });
  if (hasCopy) pulses.copied.add(alice.address);
  const events: string[] = [];
  const hold = async (url: string, signal: AbortSignal) => {
    // Only a spare is asked this late.
    events.push(`ask ${urls.indexOf(url)}${now > 833 ? ` at ${(now / 1000).toFixed(1)} s` : ""}`);
    await sleep(60_000, signal);
    events.push(`withdraw ${urls.indexOf(url)}`);
    signal.throwIfAborted();
  };
  void sendWithRetries(alice.address, urls, 60_000, hold, undefined, undefined, pulses);
  for (; now < spanMs; now += 5, t.mock.timers.tick(5)) await new Promise(setImmediate);
  t.mock.timers.reset();
  clock.mock.restore();
  return events.join(", ");
}

test("a transfer goes to the first of the near gateways, not to the nearest", async (t) => {
  assert.equal(
    await requests(t, (place) => ["ready", [220, 30, 5][place]!]),
    "ask 1, ask 2 at 0.8 s, ask 0 at 2.7 s",
  );
});

test("once the key has another copy, it goes to the first of all (Z3307)", async (t) => {
  assert.equal(await requests(t, (place) => ["ready", [220, 30, 5][place]!], 700, true), "ask 0");
});

test("a gateway that hangs or loses its quorum is soon joined by one other", async (t) => {
  const fails = (place: number, now: number) => place === 0 && now > 100;
  assert.equal(await requests(t, (...it) => ["ready", fails(...it) ? 9000 : 10]), "ask 0, ask 1");
  assert.equal(await requests(t, (...it) => [fails(...it) ? "ailing" : "ready", 10]), "ask 0, ask 1");
});

test("a gateway that seems well and sits on a transfer costs under a second, unless the others are busy (U43)", async (t) => {
  assert.equal(await requests(t, () => ["ready", 10]), "ask 0, ask 1 at 0.8 s, ask 2 at 2.5 s");
  assert.equal(await requests(t, (place, now) => [place > 0 && now > 700 ? "busy" : "ready", 10]), "ask 0");
});

test("a busy first gateway has half as long to itself (Z4760)", async (t) => {
  const starved = (place: number): [Condition, number] => [place === 0 ? "busy" : "ready", 10];
  assert.equal(await requests(t, starved, 390), "ask 0");
  assert.equal(await requests(t, starved, 450), "ask 0, ask 1");
});

test("no early copy joins a backlog, and none stays in an outage", async (t) => {
  assert.equal(
    await requests(t, (place, now) => [place === 0 && now > 100 ? "ailing" : "busy", 10]),
    "ask 0",
  );
  assert.equal(
    await requests(t, (_, now) => [now > 100 ? "ailing" : "ready", 10]),
    "ask 0, ask 1, withdraw 1",
  );
});

test("while every gateway is busy a copy is put off, but not for ever", async (t) => {
  assert.equal(await requests(t, () => ["busy", 10], 19_000), "ask 0");
  assert.equal(await requests(t, () => ["busy", 10], 21_000), "ask 0, ask 1 at 20.0 s");
  assert.equal(await requests(t, (_, now) => [now > 100 ? "busy" : "ready", 10], 6000), "ask 0");
  assert.equal(
    await requests(t, (place, now) => [place > 0 && now > 3000 ? "ready" : "busy", 10], 6000),
    "ask 0, ask 1 at 5.0 s",
  );
});

test("so it is in an outage, until another gateway is better off (J19)", async (t) => {
  assert.equal(await requests(t, () => ["ailing", 10], 21_000), "ask 0, ask 1 at 20.0 s");
  assert.equal(
    await requests(t, (place, now) => [place > 0 && now > 6000 ? "busy" : "ailing", 10], 16_000),
    "ask 0, ask 1 at 10.0 s",
  );
});

test("a client remembers a gateway that has no quorum", async (t) => {
  const asked: string[] = [];
  const cutOff = await serve(t, async ({ url }, response) => {
    asked.push(url!.replace(/.*\//, ""));
    if (url!.endsWith("/pulse")) response.writeHead(503).end();
  });
  const client = new Client(network, inOrderFor(alice.address, [cutOff, await gateway(t, new Ledger())]));
  await client.balance(alice.address);
  const transfer = {
    sender: alice.address,
    sequence: 0,
    recipient: bob.address,
    amount: "1",
    reference: NO_REFERENCE,
  };
  await client.submit(signTransfer(network, alice, transfer));
  assert.ok(asked.includes("pulse") && !asked.includes("transfers"));
});

test("a look gives up on a gateway whose pulse is silent, and on no other (Z5006)", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const pulses = new Pulses(urls, async (url, signal) => {
    await sleep(url === urls[0] ? 9000 : 10, signal);
    return { condition: url === urls[1] ? "ailing" : "ready", isPulse: true };
  });
  const [over, silent] = [new AbortController(), [] as string[]];
  for (const url of urls) void pulses.untilSilent(url, over.signal).then(() => silent.push(url));
  for (; now < 1500; now += 5, t.mock.timers.tick(5)) await new Promise(setImmediate);
  assert.deepEqual(silent, [urls[0]]);
  over.abort();
});

test("so it does not wait out a hung gateway's time (Z5006)", async (t) => {
  const untilSilent = t.mock.method(Pulses.prototype, "untilSilent", async () => {});
  const hung = await serve(t, async () => {});
  const client = new Client(network, [await gateway(t, new Ledger()), hung]);
  assert.deepEqual(await client.locks(alice.address), []);
  assert.ok(untilSilent.mock.calls.some((call) => call.arguments[0] === hung));
});
