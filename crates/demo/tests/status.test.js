// The gateway's status page, in real Chromium, while validators fail.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { startDemo } from "./demo.js";

test("the status page", { timeout: 600_000 }, async (t) => {
  const demo = await startDemo(t);
  const [gateway] = readFileSync(join(demo.folder, "localnet/network/peers.toml"), "utf8").match(/http:[^"]*/);
  const { lantern } = demo;
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  t.after(() => browser.close());
  const [page, complaints] = [await browser.newPage({ viewport: { width: 1100, height: 720 } }), []];
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (line) => line.text().includes("Content Security") && complaints.push(line.text()));
  const look = async (name) => {
    assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= page.viewportSize().width);
    if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, name), fullPage: true });
  };

  await page.goto(gateway);
  await page.getByRole("heading", { name: "The network can lose 1 more validator" }).waitFor();

  const { address } = lantern("address", "--wallet", "localnet/wallets/alice");
  await page.getByLabel("Address").fill(address.slice(0, -1));
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText("mistyped").waitFor();
  await page.getByLabel("Address").fill(address);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText("Transfers sent").waitFor();

  // Z3415: a thawed account's sequence is no count.
  const bob = ["--wallet", "localnet/wallets/bob"];
  const sentBy = async (address) => {
    await page.getByLabel("Address").fill(address);
    await page.getByRole("button", { name: "Look up" }).click();
    return Number(await page.locator("dt:text('Transfers sent') + dd").innerText());
  };
  lantern("pay", address, "1", ...bob);
  const { next } = lantern("balance", ...bob);
  lantern("thaw", "--lost-device", ...bob);
  lantern("pay", address, "1", ...bob);
  assert.equal(await sentBy(lantern("address", ...bob).address), next + 1);

  const receipt = await (await fetch(`${gateway}/v1/accounts/${address}/receipts/0`)).text();
  await page.getByLabel("Receipt").fill(receipt.replace('"amount":"', '"amount":"1'));
  await page.getByRole("button", { name: "Check" }).click();
  await page.getByText("do not match the hash").waitFor();
  await page.getByLabel("Receipt").fill(receipt);
  await page.getByRole("button", { name: "Check" }).click();
  await page.getByText("Valid. This transfer is final.").waitFor();

  // Once this gateway has confirmed a payment, the page says whose vote it waited for.
  lantern("pay", address, "1", "--wallet", "localnet/wallets/bob", "--gateway", gateway);
  await page.getByRole("heading", { name: "Where payments spend their time" }).waitFor();
  await page.getByRole("cell", { name: /\(id \d\)/ }).first().waitFor();
  await look("status.png");

  process.kill(demo.pids[0], "SIGKILL");
  await page.getByRole("heading", { name: "Payments stop if one more validator fails" }).waitFor();
  await page.getByRole("cell", { name: "Unreachable" }).waitFor();

  // No validator here lies, so the browser is handed a status in which one was caught.
  await page.route("**/v1/status", async (route) => {
    const double_votes = [{ voter: 2, first: JSON.parse(receipt) }];
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), double_votes } });
  });
  await page.getByRole("link", { name: "Download the proof" }).waitFor();
  await page.unrouteAll({ behavior: "wait" });

  process.kill(demo.pids[1], "SIGKILL");
  await page.setViewportSize({ width: 360, height: 740 });
  await page.emulateMedia({ colorScheme: "dark" });
  await page.getByRole("heading", { name: "Payments have stopped: 1 more must return" }).waitFor();
  await look("status-phone.png");
  assert.deepEqual(complaints, []);
});
