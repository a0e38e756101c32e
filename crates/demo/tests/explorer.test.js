// The explorer and a restored wallet, in real Chromium, after every validator has pruned a payment.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DESKTOP, launch, look, PHONE, visit } from "./browser.js";
import { startDemo } from "./demo.js";

const REFERENCE = "5e".repeat(16);

/** Gives each validator a disk so small that a few thousand payments push the first ones out. */
function shrinkDisks(folder) {
  const found = ["localnet", "--prepare", "--port", "0", "--checkpoint-bytes", "50000", "--reserve", "0"];
  execFileSync(process.env.LANTERN, found, { cwd: folder });
  for (const id of [0, 1, 2, 3]) {
    const path = join(folder, `localnet/validators/${id}/validator.toml`);
    writeFileSync(path, readFileSync(path, "utf8").replace(/disk_budget_mib = \d+/, "disk_budget_mib = 1"));
  }
}

/** Waits until the indexer holds `count` payments, and doubts nothing. It hears of each some time after the payer does. */
async function indexed(demo, count) {
  for (const deadline = Date.now() + 90_000; ; await sleep(100)) {
    const status = await fetch(`${demo.explorer}/v1/status`).then((it) => it.json(), String);
    if (status.transfers === count && !status.incomplete) return;
    assert.ok(Date.now() < deadline, `the indexer should hold ${count} payments: ${JSON.stringify(status)}`);
  }
}

test("a payment that validators have pruned", { timeout: 600_000 }, async (t) => {
  const demo = await startDemo(t, { prepare: shrinkDisks });
  const address = (name) => demo.lantern("address", "--wallet", `localnet/wallets/${name}`).address;
  const [alice, bob] = ["alice", "bob"].map(address);
  const paid = demo.lantern("pay", bob, "7.25", "--reference", REFERENCE, "--wallet", "localnet/wallets/alice");

  const atGateway = `${demo.peers.gateways[0]}/v1/accounts/${alice}/receipts/${paid.inclusion.transfer.sequence}`;
  const isPruned = async () => (await (await fetch(atGateway)).json()).code === "receipt_expired";
  assert.equal(await isPruned(), false);
  const byAlice = paid.inclusion.transfer.sequence + 1;
  await indexed(demo, byAlice);
  writeFileSync(join(demo.folder, "filler.csv"), `${address("faucet")},0.01\n`.repeat(1000));
  for (let round = 0; !(await isPruned()); round++) {
    assert.ok(round < 100, "the validators still have the receipt");
    demo.lantern("payout", "filler.csv", "--id", `${round}`, "--wallet", "localnet/wallets/faucet");
    await indexed(demo, byAlice + demo.lantern("balance", "--wallet", "localnet/wallets/faucet").next);
  }

  const browser = await launch(t);
  const search = async (page, text) => {
    await page.getByLabel("Search").fill(text);
    await page.keyboard.press("Enter");
  };

  for (const [name, device] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
    await t.test(`the explorer finds it and verifies its receipt, on a ${name}`, async (t) => {
      const page = await visit(t, browser, device, demo.explorer);
      await page.getByRole("img", { name: /A chart of [1-9][\d,]+ payments/ }).waitFor();
      await look(page, `explorer-${name}`);

      await search(page, REFERENCE);
      await page.getByRole("heading", { name: "Reference" }).waitFor();
      await page.getByRole("link", { name: /7\.25 TEST/ }).click();
      await page.getByText("Receipt verified in this browser").waitFor();
      await look(page, `explorer-payment-${name}`);
      const id = page.url().split("/").at(-1);

      const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Save receipt").click()]);
      assert.deepEqual(demo.lantern("verify", await download.path()).transfer, paid.inclusion.transfer);

      await search(page, bob);
      await page.getByText("1019.75 TEST").waitFor();
      await look(page, `explorer-account-${name}`);
      const [statement] = await Promise.all([page.waitForEvent("download"), page.getByText("Download CSV").click()]);
      assert.match(readFileSync(await statement.path(), "utf8"), new RegExp(id));
      await page.getByLabel("Direction").selectOption("out");
      await page.getByText("No payments.").waitFor();

      await search(page, id);
      await page.getByText("Receipt verified in this browser").waitFor();
      await search(page, "0".repeat(64));
      await page.getByText("no such payment").waitFor();
      await search(page, "tea");
      await page.getByText("Search for an address").waitFor();
    });
  }

  await t.test("the explorer shows nothing of a receipt that was altered", async (t) => {
    const page = await visit(t, browser, PHONE, demo.explorer);
    await page.route("**/receipts/*", async (route) => {
      const json = await (await route.fetch({ headers: { accept: "application/json" } })).json();
      json.inclusion.transfer.amount = "72500";
      await route.fulfill({ json });
    });
    // The first screen takes the focus when it comes.
    await page.getByRole("heading", { name: "Latest payments" }).waitFor();
    await search(page, `${alice}/${paid.inclusion.transfer.sequence}`);
    await page.getByText("This does not verify").waitFor();
    assert.equal(await page.getByText("725.00").count(), 0);
  });

  await t.test("a restored browser wallet lists it, and adds up", async (t) => {
    const page = await visit(t, browser, PHONE, `${demo.shop}/wallet/`);
    await page.getByRole("button", { name: "Restore from a recovery phrase" }).click();
    await page.getByLabel("Recovery phrase").fill(demo.lantern("wallet", "phrase", "--wallet", "localnet/wallets/bob").phrase);
    await page.getByLabel("Passphrase").fill("a cup of tea");
    await page.keyboard.press("Enter");
    await page.getByText("Complete: these payments add up").waitFor();
    await page.getByText("+7.25 TEST").waitFor();
    await page.getByText("opened with 1000.00 TEST").waitFor();
    await look(page, "wallet-restored");
  });
});
