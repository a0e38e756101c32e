// The retry policy's timetable, on a mock clock and with no sockets.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { Problem } from "../src/gateways.ts";
import { gatewayRank, sendWithRetries } from "../src/retry.ts";
import { sleep } from "../src/time.ts";
import { alice } from "./support/vectors.ts";

/** The test vector in docs/protocol.md: each URL and its rank for Alice, lowest first. */
const protocol = readFileSync(new URL("../../../docs/protocol.md", import.meta.url), "utf8");
const vector = [...protocol.matchAll(/^(https:\S+) +([0-9a-f]{64})$/gm)];
const urls = vector.map(([, url]) => url!);

const STEP_MS = 10;

const refusal = (code: string, retry_after_ms?: number) =>
  new Problem({ code, detail: code, retry: retry_after_ms !== undefined, retry_after_ms });

/** Sends for Alice, with gateways that answer as `answer` says for their place in her order. */
async function send(t: TestContext, answer: (place: number, signal: AbortSignal) => Promise<unknown>) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const made: [place: number, ms: number][] = [];
  let now = 0;
  let paid: boolean | undefined;
  void sendWithRetries(alice.address, [...urls].reverse(), 60_000, (url, signal) => {
    made.push([urls.indexOf(url), now]);
    return answer(urls.indexOf(url), signal);
  }).then(
    () => (paid = true),
    () => (paid = false),
  );
  for (await new Promise(setImmediate); paid === undefined; await new Promise(setImmediate)) {
    now += STEP_MS;
    t.mock.timers.tick(STEP_MS);
  }
  t.mock.timers.reset();

  const times = made.filter(([place]) => place === 0).map(([, ms]) => ms);
  return { paid, made, firstsIntervals: times.slice(1).map((ms, at) => ms - times[at]!) };
}

test("ranks match the vector, however the URL is spelt", () => {
  assert.equal(vector.length, 4);
  for (const [, url = "", rank] of vector) {
    for (const spelling of [url, `${url}/`, url.replace("example", "EXAMPLE")])
      assert.equal(gatewayRank(alice.address, spelling), rank);
  }
});

test("slow gateways are joined after 5, 10 and 20 s, and a receipt withdraws the copies", async (t) => {
  const signals: AbortSignal[] = [];
  const { paid, made } = await send(t, async (place, signal) => {
    signals.push(signal);
    await sleep(place === 1 ? 32_000 : 100_000, signal);
    signal.throwIfAborted();
  });
  assert.ok(paid);
  assert.equal(made.slice(0, 3).join(" "), "0,0 1,5000 2,15000");
  assert.deepEqual(made[3], [3, 35_000]);
  assert.ok(signals.every(({ aborted }) => aborted));
});

test("a gateway that fails is left at once, and backed off from", async (t) => {
  const { paid, made, firstsIntervals } = await send(t, async (place) => {
    throw place === 1 ? refusal("unavailable", 1000) : new TypeError("fetch failed");
  });
  assert.ok(!paid && firstsIntervals.length >= 10);
  assert.equal(made.slice(0, 4).join(" "), "0,0 1,0 2,0 3,0");
  firstsIntervals.forEach((ms, failures) => {
    const backoff = Math.min(100 * 2 ** failures, 5000);
    assert.ok(ms >= backoff && ms <= 1.5 * backoff + STEP_MS, `${ms} ms after ${failures} failures`);
  });
});

test("an overloaded gateway is asked again when it says, while the clock runs on", async (t) => {
  const { made, firstsIntervals } = await send(t, async (place) => {
    if (place === 0) throw refusal("overloaded", 3000);
  });
  assert.deepEqual([made.length, made[2]], [3, [1, 5000]]);
  assert.ok(firstsIntervals[0]! >= 3000 && firstsIntervals[0]! <= 4500);
});

test("pending is asked again at once, but a liar cannot make the client spin", async (t) => {
  for (const [holdMs, intervalMs] of [
    [2000, 2000],
    [0, 100],
  ] as const) {
    const { made, firstsIntervals } = await send(t, async (place) => {
      if (place > 0) return;
      if (holdMs > 0) await sleep(holdMs);
      throw refusal("pending", 500);
    });
    assert.deepEqual(
      made.find(([place]) => place > 0),
      [1, 5000],
    );
    assert.deepEqual(firstsIntervals.slice(0, 2), [intervalMs, intervalMs]);
  }
});

test("a call ends once every gateway has refused for good", async (t) => {
  const { paid, made } = await send(t, () => Promise.reject(refusal("conflict")));
  assert.deepEqual([paid, made.join(" ")], [false, "0,0 1,0 2,0 3,0"]);
});

test("a call that was ended before it began fails at once", async () => {
  const sending = sendWithRetries(
    alice.address,
    ["http://127.0.0.1:2"],
    1000,
    async () => "sent",
    AbortSignal.abort(),
  );
  await assert.rejects(sending, { code: "unreachable" });
});
