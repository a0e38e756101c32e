// The dashboard leads to a record from whatever a person has in hand: a link, an id or a receipt.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DESKTOP, launch, visit } from "./browser.js";
import { openOffice } from "./office.js";

test("finding a record", { timeout: 600_000 }, async (t) => {
  const { lantern, alice, address, url, owner, api, explorer } = await openOffice(t);
  const shop = lantern("address", "--wallet", "till").address;
  const sale = await api("invoices", { description: "Moby-Dick", amount: "12500" });
  lantern("pay", sale.payment_link, ...alice);
  const dropped = await api("invoices", { description: "Kidnapped", amount: "450" });
  await api(`invoices/${dropped.id}/cancel`, {});
  lantern("pay", shop, "4.50", "--reference", dropped.id, "--wallet", "localnet/wallets/bob");
  while ((await api("payments")).length < 2) await sleep(100);
  const [payment] = await api(`payments?invoice=${sale.id}`);
  const payout = await api("payouts", { recipient: address, amount: "700" });
  while ((await api(`payouts/${payout.id}`)).status !== "confirmed") await sleep(100);

  const browser = await launch(t);
  const press = (page, name) => Promise.all([page.waitForEvent("load"), page.getByRole("button", { name, exact: true }).click()]);
  async function logIn(page, key) {
    await page.getByLabel("API key").fill(key);
    await press(page, "Log in");
  }
  const page = await visit(t, browser, DESKTOP, `${url}/dashboard/invoices/${dropped.id}`);

  await t.test("Z5915: a link leads to its record after the login, and never off the dashboard", async (t) => {
    await logIn(page, "mistyped");
    await logIn(page, owner);
    assert.equal(page.url(), `${url}/dashboard/invoices/${dropped.id}`);
    const misled = await visit(t, browser, DESKTOP, `${url}/dashboard/login?next=${url}/health`);
    await logIn(misled, owner);
    assert.equal(misled.url(), `${url}/dashboard/`);
  });

  await t.test("Z5915: an invoice whose money is kept says so", async () => {
    await page.goto(`${url}/dashboard/invoices/${dropped.id}`);
    assert.equal(await page.locator(".heading .badge").innerText(), "Expired, late");
    await page.locator("summary", { hasText: "Keep the money" }).click();
    await press(page, "Yes, keep it");
    assert.equal(await page.locator(".heading .badge").innerText(), "Expired, kept");
  });

  await t.test("Z5915: a statement's file is named by its period", async () => {
    await page.goto(`${url}/dashboard/`);
    await page.locator("summary", { hasText: "Statement" }).click();
    await page.getByLabel("From").fill("2020-01-01");
    await page.getByLabel("To", { exact: true }).fill("2020-01-31");
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
    assert.equal(download.suggestedFilename(), "statement-2020-01-01-to-2020-01-31.csv");
  });

  async function search(list, text) {
    await page.goto(`${url}/dashboard/${list}`);
    await page.getByRole("searchbox").fill(text);
    await press(page, "Search");
    const links = await page.locator("tbody tr td:first-child a").all();
    return Promise.all(links.map(async (link) => (await link.getAttribute("href")).split("/").at(-1)));
  }
  const receipt = JSON.stringify(await api(`payments/${payment.id}/receipt`), null, 2);
  const shortened = [`${address.slice(0, 10)}…${address.slice(-6)}`, `${address.slice(0, 7)}...${address.slice(-4)}`];

  await t.test("Z5914: the explorer's id finds its payment and its invoice", async () => {
    const listed = async () => (await (await fetch(`${explorer}/v1/transfers?reference=${sale.id}`)).json()).transfers?.[0];
    while (!(await listed())) await sleep(100);
    const paid = await listed();
    assert.deepEqual(await search("payments", paid.id), [payment.id]);
    assert.deepEqual(await search("invoices", paid.id.toUpperCase()), [sale.id]);
  });

  await t.test("Z5914: a shortened address finds its payments and its payouts", async () => {
    for (const text of shortened) {
      assert.deepEqual(await search("payments", text), [payment.id]);
      assert.deepEqual(await search("payouts", text), [payout.id]);
    }
  });

  await t.test("Z5914: a receipt finds its record, unless it was altered or cut", async () => {
    assert.deepEqual(await search("payments", receipt), [payment.id]);
    assert.deepEqual(await search("invoices", receipt), [sale.id]);
    assert.deepEqual(await search("payouts", JSON.stringify(await api(`payouts/${payout.id}/receipt`))), [payout.id]);
    assert.deepEqual(await search("payments", receipt.replace('"12500"', '"12501"')), []);
    await search("payments", receipt.slice(0, -20));
    assert.match(await page.locator("main").innerText(), /This receipt is not whole/);
  });
});
