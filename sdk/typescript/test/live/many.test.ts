// Many accounts in one read or one feed, from real validators.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Gaps } from "../../src/gaps.ts";
import { Gateways } from "../../src/gateways.ts";
import { toAddress } from "../../src/index.ts";
import { newManyQuery, verifyManyRead, type ManyProof } from "../../src/read-many.ts";
import { localnet } from "../support/localnet.ts";
import { alice, carol } from "../support/vectors.ts";

const stranger = () => toAddress(crypto.getRandomValues(new Uint8Array(32)));

test("many accounts", async (t) => {
  const { network, client, gateways, funded } = await localnet(t);
  const { wallet } = await funded("10");
  const pay = async (recipient: string, amount: bigint) =>
    (await wallet.pay({ recipient, amount })).inclusion.transfer;
  const both = [alice.address, carol.address];
  const transfers = [await pay(alice.address, 5n), await pay(carol.address, 7n)];

  await t.test("are read in order, wherever in a read they lie", async () => {
    const read = async (others: number) => {
      const readings = await client.balances([
        both[0]!,
        ...Array.from({ length: others }, stranger),
        both[1]!,
      ]);
      assert.deepEqual(
        readings.map((it) => it.amount),
        [5n, ...Array(others).fill(0n), 7n],
      );
    };
    await Promise.all([0, 1, 3, 4, 9, 35, 1100].map(read));
  });

  await t.test("cannot be misreported", async () => {
    const query = newManyQuery(both);
    const proof = await client.askAny((call) => call<ManyProof>("/v1/reads/many", query));
    const forgeries: ((proof: ManyProof) => unknown)[] = [
      (it) => it.counters.reverse(),
      (it) => it.counters.pop(),
      (it) => it.witnesses.pop(),
      (it) => it.witnesses.fill(it.witnesses[0]!),
      (it) => it.witnesses[1]!.changes.push({ index: 0, counters: it.counters[1]! }),
      (it) => Object.assign(it.witnesses[2]!, { edges: ["00".repeat(32)] }),
    ];
    verifyManyRead(network, query, proof);
    assert.throws(() => verifyManyRead(network, newManyQuery(both), proof));
    for (const forge of forgeries) {
      const forged = structuredClone(proof);
      forge(forged);
      assert.throws(() => verifyManyRead(network, query, forged), String(forge));
    }
    // No witness signed the counters that the first one changes, so they count for nothing.
    proof.witnesses[0]!.changes.push({ index: 0, counters: proof.counters[0]! });
    proof.counters[0] = proof.counters[1]!;
    assert.equal(verifyManyRead(network, query, proof)[0]!.amount, 5n);
  });

  await t.test("have a gap only if a payment is lacking, and it says how much", async () => {
    const judge = async (held: number) => {
      const holding = { opening: 0n, transfers: transfers.slice(0, held) };
      const gaps = new Gaps(network, new Gateways(network, gateways), new Set(both), holding);
      gaps.check("oldest");
      const { value } = await gaps.verdicts(t.signal).next();
      return `${value.isGap} ${value.missing}`;
    };
    assert.deepEqual(await Promise.all([2, 1].map(judge)), ["false 0", "true 7"]);
  });

  await t.test("are followed as the guide says, and from its cursor", async () => {
    const guide = readFileSync(new URL("../../../../docs/many-accounts.md", import.meta.url), "utf8");
    const code = /^```js\n(.*?)^```/ms.exec(guide)![1];
    const source = `export default async ({ client, readFile, writeFile, console }) => { ${code} }`;
    const example = await import(`data:text/javascript,${encodeURIComponent(source)}`);
    const [files, printed] = [new Map([["accounts.txt", both.join("\n")]]), [] as unknown[]];
    const console = { log: (first: unknown) => printed.push(first) };
    await example.default({
      client,
      readFile: files.get.bind(files),
      writeFile: files.set.bind(files),
      console,
    });
    assert.deepEqual(printed.slice(0, 2), [2, alice.address]);

    const left = new Set([(await pay(alice.address, 1n)).amount, (await pay(carol.address, 2n)).amount]);
    for await (const { receipts } of client.subscribe(both, { cursor: files.get("cursor") })) {
      for (const { inclusion } of receipts) left.delete(inclusion.transfer.amount);
      if (left.size === 0) break;
    }
    assert.throws(() => client.subscribe([]), /from 1 to 1,024/);
  });
});
