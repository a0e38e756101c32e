// A key changes under a wallet, a subscriber and a till that know only the genesis.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Network, shorten, Till } from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";
import { sleep } from "../../src/time.ts";
import { LANTERN, localnet, pause } from "../support/localnet.ts";
import { carol } from "../support/vectors.ts";

test("a new key", async (t) => {
  const { cwd, network, gateways, pids, lantern, funded } = await localnet(t);
  const fresh = () => new Client(new Network(network.genesis), gateways, { timeoutMs: 120_000 });
  const { wallet } = await funded("10");
  const before = await wallet.pay({ recipient: carol.address, amount: 1n });
  const feed = fresh().subscribe(carol.address, { cursor: "oldest", signal: t.signal });
  await feed.next();

  const config = (id: number) => `localnet/validators/${id}/validator.toml`;
  const [, port] = /^listen = ".*:(\d+)"/m.exec(readFileSync(join(cwd, config(3)), "utf8"))!;
  const home = "localnet/validators/3";
  const newcomer = [`--new-key=${home}/new.key`, `--endpoint=127.0.0.2:${port}`];
  await lantern("roster", "describe", "--config", config(3), ...newcomer);
  await lantern("roster", "draft", "seat.json");
  for (const id of [0, 1, 2]) await lantern("roster", "approve", "roster.json", "--config", config(id));
  while ((await lantern("roster", "fetch")).roster === 0) await sleep(200);
  const settings = `network = "../../network"\nkey = "new.key"\nstore = "empty"\nlisten = "127.0.0.2:${port}"\nadmin = "127.0.0.2:0"`;
  writeFileSync(join(cwd, home, "new.toml"), settings);
  const child = spawn(LANTERN, ["validator", "--config", `${home}/new.toml`], { cwd, stdio: "ignore" });
  try {
    while ((await lantern("roster", "status")).awaited.length > 0) await sleep(200);
    // Every quorum now needs the new key.
    await pause(pids[0]!);

    const [client, store] = [fresh(), fileStore(join(cwd, "till"))];
    const till = await Till.open(client, carol.address, store);
    await till.saveKeys();
    const { reference } = till.sell(2n);
    const after = await wallet.pay({ recipient: carol.address, amount: 2n, reference });
    assert.equal(after.certificate.header.committee, 1);
    for (const receipt of [before, after]) await fresh().verify(receipt);
    assert.equal((await fresh().balance(carol.address)).amount, 3n);
    for (const events of [feed, fresh().subscribe(carol.address, { cursor: "oldest" })])
      for await (const { receipts } of events)
        if (receipts.some((it) => it.inclusion.transfer.amount === "2")) break;

    const code = await shorten(fresh(), after, { hints: till.keys.hints(reference) });
    const offline = await Till.open(fresh(), carol.address, store);
    await offline.take({ reference, amount: "2", link: "" }, code);
  } finally {
    process.kill(pids[0]!, "SIGCONT");
    child.kill();
    await once(child, "exit");
  }
});
