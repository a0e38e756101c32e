// A client believes nothing that a gateway cannot prove, and one honest gateway is enough.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, NO_REFERENCE, signTransfer, type Receipt } from "../src/index.ts";
import { Gateways } from "../src/gateways.ts";
import { BINARY } from "../src/receipt-bytes.ts";
import { certify, gateway, inOrderFor, Ledger, OPENING, type Twist } from "./support/fake.ts";
import { DEAD, serve } from "./support/harness.ts";
import { alice, bob, carol, network, vectors } from "./support/vectors.ts";

const PATIENT = { timeoutMs: 120_000 };

function signed(sequence: number, recipient = carol.address) {
  return signTransfer(network, alice, {
    sender: alice.address,
    sequence,
    recipient,
    amount: "5",
    reference: NO_REFERENCE,
  });
}

const inflate: Twist = (answer) =>
  JSON.parse(JSON.stringify(answer).replace(/"(amount|credited)":"/g, "$&9"));

const FAULTS: Record<string, Twist> = {
  "never answers": () => new Promise(() => {}),
  "changes the amounts": inflate,
  "answers another question": (_, path) =>
    path === "/v1/reads/lane" ? vectors.lanes[1].proof : vectors.receipts[0].json,
  "calls everything invalid": () => "invalid",
  "calls everything a conflict": () => "conflict",
  "talks nonsense": () => null,
};

for (const [name, twist] of Object.entries(FAULTS)) {
  test(`past a dead gateway, and one that ${name}`, async (t) => {
    const ledger = new Ledger();
    const urls = inOrderFor(alice.address, [DEAD, await gateway(t, ledger, twist), await gateway(t, ledger)]);
    assert.deepEqual(
      (await new Client(network, urls, PATIENT).submit(signed(0))).inclusion.transfer,
      signed(0).transfer,
    );
    assert.equal((await new Client(network, urls, PATIENT).balance(alice.address)).amount, OPENING - 5n);

    const deceived = new Client(network, urls.slice(0, 2), { timeoutMs: 300 });
    await assert.rejects(deceived.submit(signed(1)), { code: "pending" });
    await assert.rejects(deceived.balance(alice.address), { code: "unreachable" });
  });
}

test("an old read cannot be replayed", async (t) => {
  const ledger = new Ledger();
  let first: unknown;
  const client = new Client(
    network,
    [await gateway(t, ledger, (it) => (first ??= it)), await gateway(t, ledger)],
    PATIENT,
  );
  await client.balance(alice.address);
  ledger.submit(signed(0));
  assert.equal((await client.balance(alice.address)).next, 1);
});

test("a transfer whose slot another has taken is beaten, and gets no receipt (Z3205)", async (t) => {
  const ledger = new Ledger();
  const client = new Client(network, [await gateway(t, ledger)], PATIENT);
  const winner = await client.submit(signed(0, bob.address));
  await assert.rejects(client.submit(signed(0)), { code: "beaten" });
  assert.deepEqual(await client.decide(signed(0)), winner);
});

test("a slot is called contested only with the proof", async (t) => {
  const { first } = vectors.equivocation;
  for (const [proof, code] of [
    [vectors.equivocation, "contested"],
    [{ first, second: first }, "pending"],
  ]) {
    const url = await serve(t, async (_, response) =>
      response.writeHead(409).end(JSON.stringify({ code: "conflict", retry: false, proof })),
    );
    await assert.rejects(new Client(network, [url], PATIENT).submit(first), { code });
  }
});

test("a feed drops a gateway that forges or misdirects, and resumes at the next", async (t) => {
  const ledger = new Ledger();
  const receipts = [0, 1, 2].map((sequence) => ledger.submit(signed(sequence)));
  const { inclusion, certificate } = ledger.submit(signed(3, bob.address)) as Receipt;
  const urls = [
    await gateway(t, ledger, (event) => (event.cursor === "1" ? event : inflate(event, ""))),
    DEAD,
    await gateway(t, ledger, (event) => ({ ...event, bundles: [{ inclusions: [inclusion], certificate }] })),
    await gateway(t, ledger),
  ];
  const [seen, failures]: [Receipt[], unknown[]] = [[], []];
  const options = { cursor: "oldest", onFailure: (error: unknown) => failures.push(error) };
  for await (const event of new Client(network, urls).subscribe(carol.address, options)) {
    seen.push(...event.receipts);
    const [lead] = event.cursor.split(",");
    if (lead === "4") receipts.push(ledger.submit(signed(4)));
    if (lead === "5") break;
  }
  assert.deepEqual(seen, receipts);
  assert.equal(failures.length, 3);
});

test("padding that a payer put in a receipt is not delivered with it", async (t) => {
  const receipt = certify(signed(0).transfer);
  const ledger = new Ledger();
  const url = await gateway(t, ledger);

  // With enough of it, every gateway would refuse the request as too large.
  const padded = { ...receipt, certificate: { ...receipt.certificate, padding: "x", amount: "x" } };
  await new Client(network, [url], PATIENT).deliver(padded);
  assert.deepEqual(ledger.receipts, [receipt]);
});

test("a token goes over plain HTTP only to loopback", () => {
  const named = (url: string) => new Client(network, [url], { tokens: { [url]: "secret" } });
  for (const host of ["gateway.example", "10.0.0.1", "127.0.0.1.example", "localhost@gateway.example"])
    assert.throws(() => named(`http://${host}`), /https:/);
  for (const url of ["https://gateway.example", "http://localhost:1", "http://127.8.0.1", "http://[::1]:1"])
    named(url);
});

test("a token goes with each request to its own gateway, and to no other", async (t) => {
  const seen = new Set<string>();
  const refusing = (name: string) =>
    serve(t, async (request, response) => {
      const line = `${name} ${request.url!.replace("?witness=true", "").split("/").pop()} ${request.headers.authorization}`;
      // A pulse may not outlast its call, so only a wrong one counts.
      if (!["ours pulse Bearer secret", "theirs pulse undefined"].includes(line)) seen.add(line);
      response.writeHead(400).end(JSON.stringify({ code: "invalid", detail: "no", retry: false }));
    });
  const [ours, theirs] = [await refusing("ours"), await refusing("theirs")];
  const client = new Client(network, [ours, theirs], { ...PATIENT, tokens: { [`${ours}/`]: "secret" } });

  await assert.rejects(client.balance(alice.address));
  assert.equal(await client.canThaw(), false);
  const stop = new AbortController();
  const onFailure = () => seen.size === 6 && stop.abort();
  await client.subscribe(alice.address, { signal: stop.signal, onFailure }).next();

  assert.deepEqual([...seen].sort(), [
    "ours lane Bearer secret",
    "ours payments Bearer secret",
    "ours rosters?after=0 Bearer secret",
    "theirs lane undefined",
    "theirs payments undefined",
    "theirs rosters?after=0 undefined",
  ]);
  assert.throws(() => new Client(network, [ours], { tokens: { [theirs]: "secret" } }), RangeError);
});

test("a compact read is known by its media type, however a proxy spells that (Z5616)", async (t) => {
  const url = await serve(t, async (_, response) =>
    response.setHeader("content-type", `${BINARY.toUpperCase()} ; charset=utf-8`).end(Uint8Array.of(7)),
  );
  const gateways = new Gateways(network, [url]);
  assert.deepEqual(await gateways.requestBinary(`${url}/v1/reads`, (bytes) => [...bytes], t.signal), [7]);
});
