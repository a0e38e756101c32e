// The back office, in real Chromium, on a phone and on a desktop.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DESKTOP, launch, look as lookAt, PHONE, visit } from "./browser.js";
import { openOffice } from "./office.js";

const WIDE = { viewport: { width: 1280, height: 800 } };

test("the dashboard", { timeout: 600_000 }, async (t) => {
  const { lantern, alice, address, url, till, manager, api } = await openOffice(t);
  async function sell(description, order_id, amount) {
    const invoice = await api("invoices", { description, order_id, amount, metadata: { till: "front" } });
    lantern("pay", invoice.payment_link, ...alice);
    return api(`invoices/${invoice.id}?wait=60`);
  }
  lantern("pay", (await api("deposit-links", { customer: "alice" })).payment_link, "250.00", ...alice);
  const sale = await sell("Moby-Dick", "1001", "1250");
  await sell("The Sea, the Sea <b>and a title that is much too long for any one line of a table</b>", "1002", "1800");
  await api("invoices", { description: "Treasure Island", order_id: "1003", amount: "899" });
  const large = await api("payouts", { recipient: address, amount: "12000", customer: "alice" });

  const page = await visit(t, await launch(t), DESKTOP, `${url}/dashboard`);
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const open = (name) => page.getByRole("link", { name, exact: true }).first().click();
  const unfold = (name) => page.locator("summary", { hasText: name }).click();

  async function look(name) {
    for (const [size, { viewport }] of Object.entries({ phone: PHONE, desktop: DESKTOP, wide: WIDE })) {
      await page.setViewportSize(viewport);
      await lookAt(page, `dashboard-${name}-${size}`);
    }
  }

  await page.getByLabel("API key").fill(till);
  await press("Log in");
  await page.getByRole("alert").waitFor();
  await look("login");
  await page.getByLabel("API key").fill(manager);
  await press("Log in");
  await page.getByRole("heading", { name: "Awaiting approval" }).waitFor();
  await look("overview");

  await open("Invoices");
  await look("invoices");
  await page.getByRole("searchbox").fill("moby");
  await press("Search");
  await page.waitForURL(/q=moby/);
  assert.equal(await page.locator("tbody tr").count(), 1);
  await open("Moby-Dick");
  await unfold("Refund");
  await page.getByLabel("Amount").fill("2.50");
  await look("invoice");
  await press("Send refund");
  await page.locator(".badge", { hasText: "Confirmed" }).waitFor();
  await look("refund");
  assert.equal((await api(`invoices/${sale.id}`)).refunded, "250");

  await open("Payouts");
  await look("payouts");
  await open("Withdrawal");
  await unfold("Approve");
  await page.emulateMedia({ colorScheme: "dark" });
  await look("payout");
  await page.emulateMedia({ colorScheme: "light" });
  await press("Approve and send");
  await page.locator(".badge", { hasText: "Confirmed" }).waitFor();
  assert.equal((await api(`payouts/${large.id}`)).approved_by, "manager");

  for (const [link, name] of [
    ["Refunds", "refunds"],
    ["Payments", "payments"],
    ["Deposit", "payment"],
    ["Deposit links", "links"],
    ["alice", "customer"],
  ]) {
    await open(link);
    await look(name);
  }

  await open("Overview");
  await unfold("Halt payouts");
  await press("Halt now");
  await page.getByText("The treasury is not signing.").waitFor();
  await look("halted");

  await unfold("Statement");
  await page.getByLabel("From").fill("2020-01-01");
  await page.getByLabel("To", { exact: true }).fill("2020-01-31");
  await page.getByLabel("Offset").fill("+02:00");
  await look("statement");
  const [download] = await Promise.all([page.waitForEvent("download"), press("Download")]);
  assert.deepEqual(readFileSync(await download.path(), "utf8").trim().split("\n").slice(1), [
    "2020-01-01T00:00:00+02:00,opening,,,,,0.00,",
    "2020-02-01T00:00:00+02:00,closing,,,,,0.00,",
  ]);

  // A form that has been opened stays, however often the page looks for news.
  const looked = () => page.waitForResponse((response) => response.request().resourceType() === "fetch");
  const unsigned = await api("payouts", { recipient: address, amount: "100" });
  await page.goto(`${url}/dashboard/payouts/${unsigned.id}`);
  await unfold("Cancel payout");
  await looked();
  await looked();
  await press("Yes, cancel it");

  // It is cancelled only once the ledger says so, which waits for the halt to end.
  await page.locator(".badge", { hasText: "Cancelling" }).waitFor();
  await api("treasury/resume", {});
  await page.locator(".badge", { hasText: "Cancelled" }).waitFor();

  // A payout that waited on something shows its end with no reload by hand.
  const waiting = await api("payouts", { recipient: address, amount: "6000" });
  await page.goto(`${url}/dashboard/payouts/${waiting.id}`);
  await page.getByText("It is waiting").waitFor();
  await api(`payouts/${waiting.id}/cancel`, {});
  await page.locator(".badge", { hasText: "Cancelled" }).waitFor();

  // The checkout page goes on following an invoice that has closed.
  await api("treasury/halt", {});
  const dropped = await api("invoices", { amount: "450" });
  const checkout = await page.context().newPage();
  await checkout.goto(dropped.checkout_url);
  await api(`invoices/${dropped.id}/cancel`, {});
  await checkout.getByRole("heading", { name: "The shop has cancelled this invoice" }).waitFor();
  lantern("pay", dropped.payment_link.replace(/&shop=.*/, ""), ...alice);
  await checkout.getByText("4.50 TEST is not lost").waitFor();
  const [late] = await api(`payments?invoice=${dropped.id}`);
  await api("refunds", { payment: late.id });
  await checkout.getByText("Your money is being refunded").waitFor();
  await checkout.close();

  // Of two tabs that offer one refund, only the first sends it.
  const overpaid = await api("invoices", { amount: "1000" });
  lantern("pay", lantern("address", "--wallet", "till").address, "15.00", "--reference", overpaid.id, ...alice);
  await api(`invoices/${overpaid.id}?wait=60`);
  const other = await page.context().newPage();
  async function isRefused(name) {
    await other.getByRole("button", { name }).click();
    await other.waitForURL(/dashboard\/(act|payouts)/);
    assert.match(await other.locator("main").innerText(), /has changed after the page was drawn/);
  }
  for (const tab of [page, other]) {
    await tab.goto(`${url}/dashboard/invoices/${overpaid.id}`);
    await tab.locator("summary", { hasText: "Refund" }).click();
    assert.equal(await tab.getByLabel("Amount").inputValue(), "5.00");
  }
  await press("Send refund");
  await page.waitForURL(/payouts/);
  await isRefused("Send refund");
  assert.equal((await api(`invoices/${overpaid.id}`)).refunding, "500");

  // A tab that was opened during one halt does not end the next.
  await other.goto(`${url}/dashboard/`);
  await other.locator("summary", { hasText: "Resume payouts" }).click();
  await open("Overview");
  await unfold("Resume payouts");
  await press("Resume now");
  await unfold("Halt payouts");
  await press("Halt now");
  await page.getByText("The treasury is not signing.").waitFor();
  await isRefused("Resume now");
  assert.equal((await api("treasury")).state, "halted");
  await other.close();

  // A refund out of the price takes nothing from whoever pays afterwards.
  lantern("pay", lantern("address", "--wallet", "till").address, "12.50", "--reference", sale.id, "--wallet", "localnet/wallets/bob");
  while ((await api(`invoices/${sale.id}`)).received !== "2500") await sleep(100);
  const [, second] = await api(`payments?invoice=${sale.id}`);
  await page.goto(`${url}/dashboard/payments/${second.id}`);
  assert.equal(await page.getByLabel("Amount").inputValue(), "12.50");

  // Money that the shop keeps leaves the list for attention.
  await page.goto(`${url}/dashboard/invoices/${sale.id}`);
  await unfold("Keep the money");
  await press("Yes, keep it");
  await page.getByText("The shop has chosen to keep 12.50").waitFor();
  assert.ok((await api("invoices?attention=true")).every(({ id }) => id !== sale.id));

  // An order comes before newer ones that only contain its number.
  await api("invoices", { description: "Kidnapped", order_id: "10010", amount: "899" });
  await page.goto(`${url}/dashboard/invoices?q=1001`);
  assert.match(await page.locator("tbody tr").first().innerText(), /Moby-Dick/);

  // Approving what a colleague has just cancelled says that nothing was done.
  await api("treasury/resume", {});
  const withdrawn = await api("payouts", { recipient: address, amount: "6000" });
  await page.goto(`${url}/dashboard/payouts/${withdrawn.id}`);
  await unfold("Approve");
  await api(`payouts/${withdrawn.id}/cancel`, {});
  await press("Approve and send");
  await page.getByText("Nothing was done").waitFor();

  await press("Log out");
  await page.goto(`${url}/dashboard/invoices`);
  await page.getByLabel("API key").waitFor();
});
