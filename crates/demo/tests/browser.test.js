// A newcomer's first purchase, in real Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import readQr from "jsqr";
import { PNG } from "pngjs";
import { DESKTOP, launch, look, PHONE, visit } from "./browser.js";
import { startDemo } from "./demo.js";

test("the demo, with one validator down", { timeout: 600_000 }, async (t) => {
  const demo = await startDemo(t);
  process.kill(demo.pids[0], "SIGKILL");
  const browser = await launch(t);

  await t.test("a new browser wallet pays, and the checkout turns to paid", async (t) => {
    const page = await visit(t, browser, DESKTOP, demo.shop);
    await look(page, "shop");
    await tabTo(page, "Buy for 12.50 TEST");
    await page.keyboard.press("Enter");
    await page.getByRole("heading", { name: "Waiting for your payment" }).waitFor();
    await look(page, "checkout");
    await tabTo(page, "Pay in browser wallet");
    const [wallet] = await Promise.all([page.context().waitForEvent("page"), page.keyboard.press("Enter")]);

    await wallet.getByLabel("Passphrase").fill("a cup of tea");
    // No page that opens the wallet may go on steering its tab.
    assert.equal((await fetch(wallet.url())).headers.get("cross-origin-opener-policy"), "same-origin");
    for (const name of ["Create wallet", "I have written them down", "Get test funds", "Pay 12.50"]) {
      await wallet.getByRole("button", { name }).click();
    }
    await wallet.getByRole("heading", { name: "Paid" }).waitFor();
    // Returning closes the wallet's tab, which leaves the payer at the shop.
    await wallet.getByRole("button", { name: "Return to" }).focus();
    await Promise.all([wallet.waitForEvent("close"), wallet.keyboard.down("Enter").catch(() => {})]);

    await page.getByRole("heading", { name: "Paid", exact: true }).waitFor();
    assert.equal(await page.evaluate(() => document.activeElement.textContent), "Paid");
    await look(page, "paid");
    await tabTo(page, "Return to Harbor Tea");
    await page.keyboard.press("Enter");
    await page.getByText("Harbor Oolong, 100 g is paid for").waitFor();
    await look(page, "thanks");
    await page.getByRole("link", { name: "Find the payment in the explorer" }).click();
    await page.getByRole("link", { name: /12\.50 TEST/ }).waitFor();
  });

  await t.test("on a phone, the QR code scans and a part payment shows", async (t) => {
    const lantern = (...words) => execFileSync(process.env.LANTERN, words, { cwd: demo.folder });
    const pay = (link, ...more) => lantern("pay", link, ...more, "--wallet", "localnet/wallets/alice");
    const page = await visit(t, browser, PHONE, demo.shop);
    await look(page, "phone-shop");
    await page.getByRole("button", { name: "Buy for 9.00" }).click();
    const link = await scan(page);
    await look(page, "phone-checkout");
    assert.throws(() => pay(link.replace("amount=9.00", "amount=4.00")), /forged or altered/);
    pay(link.replace("amount=9.00", "amount=4.00").replace(/&shop=.*/, ""));
    await page.getByRole("heading", { name: "5.00 TEST is still to pay" }).waitFor();
    await page.emulateMedia({ colorScheme: "dark" });
    await look(page, "phone-partial");
    const rest = await scan(page);
    assert.throws(() => pay(rest, "--shop", "https://tea.example"), /did not sign this link/);
    assert.match(`${pay(rest, "--shop", demo.shop)}`, /which signed the link/);
    await page.getByRole("heading", { name: "Paid", exact: true }).waitFor();
    assert.equal(await page.getByText("too much").count(), 0);
    await look(page, "phone-paid");
  });
});

async function tabTo(page, text) {
  for (let presses = 0; presses < 10; presses++) {
    await page.keyboard.press("Tab");
    if (await page.evaluate((text) => document.activeElement.textContent === text, text)) return;
  }
  assert.fail(`the keyboard does not reach "${text}"`);
}

/** Reads the QR code from its pixels, as a camera would. */
async function scan(page) {
  const { data, width, height } = PNG.sync.read(await page.getByRole("img", { name: "QR code" }).screenshot());
  return readQr(new Uint8ClampedArray(data), width, height).data;
}
