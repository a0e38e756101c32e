// The SDK against real validators and gateways, and against the Rust wallet.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  Client,
  formatLink,
  Key,
  NO_REFERENCE,
  signTransfer,
  stakeAddress,
  transferId,
  verifyReceipt,
  Wallet,
} from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";
import { reference, scratch } from "../support/harness.ts";
import { localnet, pause } from "../support/localnet.ts";
import { balance, create, heading, openWallet, press } from "../support/page.ts";
import { runPayers } from "../support/payers.ts";
import { carol } from "../support/vectors.ts";

const recipient = carol.address;

test("Rust and TypeScript read each other's phrases, links and receipts", async (t) => {
  const { cwd, network, client, lantern, funded } = await localnet(t, "--reserve", "1");
  const { phrase, address } = await lantern("wallet", "phrase");
  assert.equal(Key.fromPhrase(phrase).address, address);

  const { wallet } = await funded("10");
  await assert.rejects(wallet.pay({ recipient, amount: 99n }), { code: "unopened" });
  await assert.rejects(wallet.pay({ recipient, amount: 901n }), { code: "insufficient_funds" });
  const receipt = await wallet.pay({ recipient, amount: 900n });
  writeFileSync(join(cwd, "receipt.json"), JSON.stringify(receipt));
  await lantern("verify", "receipt.json");
  await client.deliver(receipt);
  assert.deepEqual(
    verifyReceipt(network, await client.receipt(receipt.inclusion.transfer)),
    receipt.inclusion.transfer,
  );
  await assert.rejects(client.receipt({ sender: wallet.address, sequence: 1 }), { code: "not_found" });

  const link = formatLink(network, {
    recipient,
    amount: 1250n,
    reference: reference(1),
    label: "Thé & café",
  });
  const paid = verifyReceipt(network, await lantern("pay", link));
  assert.deepEqual([paid.recipient, paid.amount, paid.reference], [recipient, "1250", reference(1)]);
  assert.equal((await client.balance(recipient)).amount, 2150n);
});

test("depth is bought once, within the limit, and nobody else's stake can be paid", async (t) => {
  const { network, client, funded } = await localnet(t, "--reserve", "1");
  const { wallet, key } = await funded("10");
  const stake = await client.stake(key.address);
  assert.deepEqual([stake.depth, network.priceOfDepth(stake, 50)], [16, 300n]);
  assert.equal(network.priceOfDepth(stake, 1e6), 255_00n);
  await assert.rejects(wallet.buyDepth(50, 299n), { code: "depth_costs_more" });
  await assert.rejects(wallet.pay({ recipient: stakeAddress(recipient), amount: 100n }), {
    code: "unspendable",
  });

  const bought = await Promise.all([1, 2, 3].map(() => wallet.buyDepth(50, 300n)));
  bought.push(await wallet.buyDepth(64, 0n));
  for (const stake of bought) assert.deepEqual(stake, { amount: 300n, depth: 64 });
  assert.equal((await client.balance(key.address)).amount, 700n);
});

test("a purchase of depth that was paused does not buy what another copy bought meanwhile", async (t) => {
  const { network, client, gateways, cwd, funded } = await localnet(t, "--reserve", "1");
  const { wallet, key } = await funded("10");
  const other = new Client(network, gateways, { timeoutMs: 120_000 });
  const copy = new Wallet(other, key, fileStore(join(cwd, "copy")));
  let wasPaused = false;
  t.mock.method(Client.prototype, "stake").mock.mockImplementationOnce(async (account) => {
    wasPaused = true;
    const stale = await other.stake(account);
    await copy.buyDepth(48, 200n);
    return stale;
  });

  assert.deepEqual(await wallet.buyDepth(64, 300n), { amount: 300n, depth: 64 });
  assert.ok(wasPaused);

  // Nor do wallets that share a store, and buy different depths at once.
  await Promise.all(
    [80, 96, 112].map((depth) => new Wallet(other, key, fileStore(join(cwd, "copy"))).buyDepth(depth, 300n)),
  );
  assert.deepEqual(await client.stake(key.address), { amount: 600n, depth: 112 });
});

test("payers are killed, and so are a validator and a gateway; a feed sees each order paid once", async (t) => {
  const { network, client, gateways, pids, funded } = await localnet(t);
  const [{ phrase }, count] = [await funded("100"), 30];
  const paid = new Map<string, string>();
  const feed = async () => {
    for await (const { receipts } of client.subscribe(recipient, { cursor: "oldest" })) {
      for (const { inclusion } of receipts)
        paid.set(transferId(inclusion.transfer), inclusion.transfer.reference);
      if (paid.size >= 5 && pids.length > 0)
        for (const pid of [pids[0]!, pids.splice(0)[4]!]) process.kill(pid, "SIGKILL");
      if (paid.size >= count) return;
    }
  };
  let lives = 0;
  const job = { genesis: network.genesis, gateways, phrase, folder: scratch(t), recipient, count };
  const payers = runPayers(job, (payer) => {
    // Some way into its next payment.
    const kill = () => setTimeout(() => payer.kill("SIGKILL"), Math.random() * 100);
    if (++lives <= 9) payer.stdout!.once("data", kill);
  });
  await Promise.all([feed(), payers]);
  assert.equal(new Set(paid.values()).size, count);
  assert.equal((await client.balance(recipient)).amount, BigInt((count * (count + 1)) / 2));
});

test("a restored wallet finishes a transfer that no quorum has signed", async (t) => {
  const { network, client, gateways, pids, funded } = await localnet(t);
  const { key, wallet } = await funded("10");
  await wallet.sync();
  const signed = signTransfer(network, key, {
    sender: key.address,
    sequence: 0,
    recipient,
    amount: "300",
    reference: NO_REFERENCE,
  });
  await Promise.all(pids.slice(0, 2).map(pause));
  try {
    await assert.rejects(new Client(network, gateways, { timeoutMs: 3000 }).submit(signed), {
      code: "pending",
    });
  } finally {
    for (const pid of pids.slice(0, 2)) process.kill(pid, "SIGCONT");
  }
  const restored = new Wallet(client, key, fileStore(scratch(t)));
  assert.equal((await restored.pay({ recipient, amount: 5n })).inclusion.transfer.sequence, 1);
  assert.deepEqual(
    (await restored.history()).map(({ transfer }) => transfer.amount),
    ["5", "300"],
  );
  for await (const undecided of client.undecided(recipient)) assert.fail(JSON.stringify(undecided));
});

test("the browser wallet pays a link with one validator down", async (t) => {
  const { network, client, gateways, pids, funded } = await localnet(t);
  const { url, profile } = await openWallet(
    t,
    network.genesis,
    gateways,
    (await funded("100")).wallet,
    10_000n,
  );
  process.kill(pids[0]!, "SIGKILL");
  const page = await (await profile()).newPage();
  await page.goto(`${url}/#${formatLink(network, { recipient, amount: 1250n, reference: reference(1) })}`);
  await create(page);
  await press(page, "Get test funds");
  await page.getByText("100.00").waitFor();
  await press(page, "Pay 12.50 TEST");
  await heading(page, "Paid");
  await press(page, "Done");
  await balance(page, "87.50");
  await page.getByText("+100.00").waitFor();
  assert.equal((await client.balance(recipient)).amount, 1250n);
});
