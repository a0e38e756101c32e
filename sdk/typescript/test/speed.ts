// What one payment costs a wallet among 100 validators: `npx tsx test/speed.ts`. Another process plays the network.

import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { Client, Network, verifyReceipt, Wallet, type SignedTransfer } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { certify, Ledger } from "./support/fake.ts";
import { alice, bob, key, vectors } from "./support/vectors.ts";

const ROUNDS = 21;
const validators = Array.from({ length: 100 }, (_, id) => ({ name: `${id}`, key: key(id + 1).address }));
const network = new Network({ ...vectors.genesis.json, validators });

function playNetwork(): void {
  const ledger = new Ledger();
  const server = createServer(async (request, response) => {
    let answer: unknown = { locks: [] };
    if (request.url === "/v1/reads/lane") answer = ledger.readLane((await json(request)) as any, network);
    if (request.url === "/v1/transfers") {
      ledger.deliver(certify(((await json(request)) as SignedTransfer).transfer, network));
      answer = ledger.receipts.at(-1);
    }
    response.end(JSON.stringify(answer));
  });
  server.listen(0, "127.0.0.1", () => process.send!(server.address()!));
  process.on("disconnect", () => process.exit());
}

async function time(name: string, work: () => unknown, before?: () => Promise<void>): Promise<void> {
  const times: number[] = [];
  for (let round = 0; round < ROUNDS; round++) {
    await before?.();
    const used = process.cpuUsage();
    await work();
    const { user, system } = process.cpuUsage(used);
    times.push(Math.round((user + system) / 1000));
  }
  times.sort((a, b) => a - b);
  console.log(`${name}: ${times[ROUNDS >> 1]} ms of processor time at the median, ${times.at(-1)} at most`);
}

async function measure(): Promise<void> {
  const child = fork(process.argv[1]!, ["network"]);
  const [{ port }] = await once(child, "message");
  const folder = mkdtempSync(join(tmpdir(), "lantern-speed-"));
  const wallet = new Wallet(new Client(network, [`http://127.0.0.1:${port}`]), alice, fileStore(folder));
  const payment = { recipient: bob.address, amount: 1n };

  const receipt = await wallet.pay(payment);
  await time("verify", () => verifyReceipt(network, receipt));
  await time("pay", () => wallet.pay(payment));
  await time(
    "pay, prepared",
    () => wallet.pay(payment),
    () => wallet.prepare(payment),
  );
  child.disconnect();
  rmSync(folder, { recursive: true });
}

if (process.argv[2] === "network") playNetwork();
else await measure();
