// The dashboard says what became of the money, also when two people, two tabs or two clicks cross.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DESKTOP, launch, look as lookAt, PHONE, visit } from "./browser.js";
import { openOffice } from "./office.js";

test("the dashboard tells the truth", { timeout: 600_000 }, async (t) => {
  const { lantern, alice, address, url, owner, manager, api } = await openOffice(t, { hasCold: true });
  const shop = lantern("address", "--wallet", "till").address;
  const browser = await launch(t);
  const logIn = async (key) => {
    const page = await visit(t, browser, DESKTOP, `${url}/dashboard`);
    await page.getByLabel("API key").fill(key);
    await press(page, "Log in");
    return page;
  };
  const open = (page, path) => page.goto(`${url}/dashboard/${path}`);
  const unfold = (page, name) => page.locator("summary", { hasText: name }).first().click();
  const press = (page, name) => Promise.all([page.waitForEvent("load"), page.getByRole("button", { name, exact: true }).click()]);
  const text = (page) => page.locator("main").innerText();
  async function look(page, name) {
    for (const [size, { viewport }] of Object.entries({ phone: PHONE, desktop: DESKTOP })) {
      await page.setViewportSize(viewport);
      await lookAt(page, `office-${name}-${size}`);
    }
  }
  async function until(path, field, value) {
    while ((await api(path))[field] !== value) await sleep(50);
  }
  /** Pays `amount` towards `invoice`, and returns the payment. */
  async function pay({ id }, amount, ...options) {
    const receipt = lantern("pay", shop, amount, "--reference", id, ...alice, ...options);
    return api("receipts", receipt);
  }
  async function paidLate(amount) {
    const invoice = await api("invoices", { amount: "100" });
    await api(`invoices/${invoice.id}/cancel`, {});
    return { invoice, payment: await pay(invoice, amount) };
  }
  /** Sends the open form as the first of two clicks does, whose answer the browser drops, and then again. */
  async function pressTwice(page, name) {
    await page.locator("details[open] form").evaluate((form) => fetch(form.action, { method: "POST", body: new URLSearchParams(new FormData(form)) }).then(() => {}));
    await press(page, name);
  }
  const [page, colleague] = [await logIn(manager), await logIn(owner)];

  await t.test("a refill is not money received (Z3420)", async () => {
    await api("receipts", lantern("pay", shop, "200.00", "--wallet", "localnet/wallets/bob"));
    await api("receipts", lantern("pay", shop, "3.00", ...alice));
    await open(page, "");
    assert.match(await text(page), /Received in all\s+3\.00/);
  });

  await t.test("money cannot be kept while its refund awaits approval (Z3411)", async () => {
    const { invoice, payment } = await paidLate("60.00");
    await open(colleague, `invoices/${invoice.id}`);
    await unfold(colleague, "Keep the money");
    const refund = await api("refunds", { payment: payment.id });
    assert.equal(refund.status, "awaiting_approval");
    await open(page, `invoices/${invoice.id}`);
    assert.doesNotMatch(await text(page), /Keep the money/);

    await press(colleague, "Yes, keep it");
    assert.match(await text(colleague), /Nothing was done, since a refund of this money is pending/);
    assert.doesNotMatch(await text(colleague), /chosen to keep/);
    await look(colleague, "refund-pending");
  });

  await t.test("a refund's open form is refused once a colleague has kept the money (Z3412)", async () => {
    const { invoice } = await paidLate("4.00");
    await open(page, `invoices/${invoice.id}`);
    await unfold(page, "Refund");
    await open(colleague, `invoices/${invoice.id}`);
    await unfold(colleague, "Keep the money");
    await pressTwice(colleague, "Yes, keep it");
    assert.doesNotMatch(await text(colleague), /Nothing was done/);
    await press(page, "Send refund");
    assert.deepEqual(await api(`refunds?invoice=${invoice.id}`), []);
    assert.match(await text(page), /Nothing was done[^]*chosen to keep 4\.00/);

    // Whoever has seen that can still refund it, and it is then no longer called kept.
    await unfold(page, "Refund");
    await page.getByLabel("Amount").fill("4.00");
    await press(page, "Send refund");
    await open(colleague, `invoices/${invoice.id}`);
    assert.doesNotMatch(await text(colleague), /chosen to keep/);
  });

  await t.test("a search gives only the order's own money, and names the order (Z3413)", async () => {
    const payment = await pay(await api("invoices", { amount: "500", order_id: "ORD-700" }), "5.00");
    await api("refunds", { payment: payment.id, amount: "100" });
    for (const list of ["payments", "refunds"]) {
      for (const words of ["ORD-70", "7"]) {
        await open(page, `${list}?q=${words}`);
        assert.match(await text(page), /Nothing was found/, `${list}: ${words}`);
      }
      await open(page, `${list}?q=ord-700`);
      assert.match(await page.locator("tbody tr").innerText(), /ORD-700/);
      await look(page, list);
    }
  });

  await t.test("an order comes first in any case (Z3420)", async () => {
    for (const order_id of ["ORD-7", "ORD-71"]) await api("invoices", { amount: "100", order_id });
    await open(page, "invoices?q=ord-7");
    assert.match(await page.locator("tbody tr").first().innerText(), /ORD-7\s/);
  });

  await t.test("a second click does not say that nothing was done (Z3414)", async () => {
    const payout = await api("payouts", { recipient: address, amount: "6000" });
    await open(page, `payouts/${payout.id}`);
    await unfold(page, "Approve");
    await pressTwice(page, "Approve and send");
    assert.equal(page.url(), `${url}/dashboard/payouts/${payout.id}`);
    await until(`payouts/${payout.id}`, "status", "confirmed");

    await api("treasury/halt", {});
    await open(page, "");
    await unfold(page, "Resume payouts");
    await pressTwice(page, "Resume now");
    assert.equal(page.url(), `${url}/dashboard/`);
  });

  await t.test("a second payer's money is an excess, though the first was refunded (Z3416)", async () => {
    const invoice = await api("invoices", { amount: "500", order_id: "twice" });
    await api("refunds", { payment: (await pay(invoice, "5.00")).id });
    await until(`invoices/${invoice.id}`, "refunded", "500");
    await pay(invoice, "5.00", "--id", "second payer", "--not-paid-before");
    await open(page, "invoices?attention=true&q=twice");
    assert.equal(await page.locator("tbody .badge").innerText(), "Paid, excess");
    await open(page, `invoices/${invoice.id}`);
    assert.match(await text(page), /Paid, excess[^]*Owed to its payers\s+5\.00/);
  });

  await t.test("a form that did nothing says so (Z3419)", async () => {
    const invoice = await api("invoices", { amount: "500" });
    await open(colleague, `invoices/${invoice.id}`);
    await unfold(colleague, "Cancel invoice");
    await pay(invoice, "5.00");
    await press(colleague, "Yes, cancel it");
    assert.match(await text(colleague), /Nothing was done, since this invoice was paid/);

    const leaver = await logIn(owner);
    await open(leaver, `invoices/${invoice.id}`);
    await unfold(leaver, "Refund");
    const other = await leaver.context().newPage();
    await open(other, "");
    await press(other, "Log out");
    await press(leaver, "Send refund");
    assert.match(await text(leaver), /Nothing was done, since your session had ended/);
    await look(leaver, "logged-out");
  });

  await t.test("a kept tip is not offered again when more comes (Z3420)", async () => {
    const invoice = await api("invoices", { amount: "500" });
    await pay(invoice, "9.00");
    await api(`invoices/${invoice.id}/dismiss`, {});
    await pay(invoice, "6.00");
    await open(page, `invoices/${invoice.id}`);
    const offered = await page.getByLabel("Amount").evaluateAll((inputs) => inputs.map(({ value }) => value));
    assert.deepEqual(offered, ["6.00", ""]);
    await look(page, "tip");
  });

  await t.test("a refused refund keeps its form, and 1.000 is not read as 1.00 (Z3420, Z3410)", async () => {
    const { invoice, payment } = await paidLate("4.00");
    await open(page, `payments/${payment.id}`);
    await unfold(page, "Refund");
    const amount = page.getByLabel("Amount");
    await amount.fill("1.000");
    assert.equal(await amount.evaluate((input) => input.checkValidity()), false);
    for (const [typed, reason] of [["1.000", /Nothing was refunded/], ["40", /4\.00 is left to refund/]]) {
      await amount.fill(typed);
      await amount.evaluate((input) => (input.form.noValidate = true));
      await press(page, "Send refund");
      assert.match(await text(page), reason);
      assert.equal(await amount.inputValue(), typed);
    }
    await look(page, "refused");
    await amount.fill("4");
    await press(page, "Send refund");
    await until(`invoices/${invoice.id}`, "refunded", "400");
  });

  await t.test("an invoice leads on to its older payments (Z3420)", async () => {
    const invoice = await api("invoices", { amount: "100000" });
    for (let count = 0; count < 52; count++) await pay(invoice, `1.${10 + count}`);
    await open(page, `invoices/${invoice.id}`);
    assert.equal(await page.getByRole("link", { name: "Older" }).count(), 1);
    await page.getByRole("link", { name: "Older" }).click();
    await page.getByRole("heading", { name: "Payments of one invoice" }).waitFor();
    assert.equal(await page.locator("tbody tr").count(), 2);
  });

  await t.test("a period of one day is that day (Z3420)", async () => {
    const [{ id, made_at, created_at }] = await api("payments?limit=1");
    const dayOf = (ms) => new Date(ms).toISOString().slice(0, 10);
    const choose = async (from, to) => {
      await page.locator("input[type=date]").first().fill(from);
      await page.locator("input[type=date]").last().fill(to);
    };
    await open(page, "payments");
    await choose(dayOf(made_at), dayOf(made_at));
    await press(page, "Search");
    assert.ok((await page.locator("tbody tr").count()) > 0);
    assert.equal(await page.locator("input[type=date]").last().inputValue(), dayOf(made_at));

    await open(page, "");
    await unfold(page, "Statement");
    await choose(dayOf(made_at), dayOf(created_at));
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
    assert.ok(readFileSync(await download.path(), "utf8").includes(id));
  });

  await t.test("a cancelled payout says who cancelled it, and when (Z3420)", async () => {
    const payout = await api("payouts", { recipient: address, amount: "6000" });
    await open(page, `payouts/${payout.id}`);
    await unfold(page, "Cancel payout");
    await press(page, "Yes, cancel it");
    assert.match(await text(page), /Cancelled\s+\d+ \w+ \d{4}, [\d:]+ UTC\s+Cancelled by\s+manager/);
    await look(page, "cancelled");
  });
});
