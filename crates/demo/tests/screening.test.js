// The dashboard shows how each deposit stands with the screen, and offers only what fits that.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DESKTOP, launch, look, PHONE, visit } from "./browser.js";
import { openOffice } from "./office.js";

test("the dashboard shows, releases, keeps and refunds held deposits", { timeout: 600_000 }, async (t) => {
  // It refuses deposits, but for one of 5.00, of which it says `late`.
  let late;
  const server = createServer(async (request, response) => {
    const { kind, amount } = await json(request);
    response.end(JSON.stringify({ allow: amount === "500" ? late : kind === "payout" }));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const { lantern, alice, url, manager, api } = await openOffice(t, { screen: `http://127.0.0.1:${server.address().port}/` });
  const { payment_link } = await api("deposit-links", { customer: "ada" });

  async function deposit(amount, status) {
    const { id } = await api("receipts", lantern("pay", payment_link, amount, ...alice));
    while ((await api(`payments/${id}`)).deposit_status !== status) await sleep(50);
    return id;
  }
  const page = await visit(t, await launch(t), DESKTOP, `${url}/dashboard`);
  const open = (path) => page.goto(`${url}/dashboard/${path}`);
  const unfold = (name) => page.locator("summary", { hasText: name }).click();
  const press = (name) => Promise.all([page.waitForEvent("load"), page.getByRole("button", { name, exact: true }).click()]);
  const buttons = () => page.locator("main summary").allInnerTexts();
  const badge = (name) => page.locator(".badge", { hasText: name }).first().waitFor();
  const text = () => page.locator("main").innerText();
  await page.getByLabel("API key").fill(manager);
  await press("Log in");

  await t.test("Z5910: a held deposit is listed with its customer, and can be released", async () => {
    const id = await deposit("1.00", "held");
    await open("");
    assert.match(await page.locator("section", { hasText: "held deposits" }).innerText(), /Deposit\s+ada[^]*Held/);
    await open("payments");
    await page.getByLabel("Status").selectOption("held");
    await press("Search");
    await page.getByRole("link", { name: "Deposit", exact: true }).click();
    await badge("Held");
    assert.deepEqual(await buttons(), ["Release", "Refund", "Keep the money"]);
    await unfold("Release");
    await page.setViewportSize(PHONE.viewport);
    await look(page, "held-deposit");
    await press("Release and credit");
    await badge("Released");
    assert.equal((await api(`payments/${id}`)).customer, "ada");
  });

  await t.test("Z5911: one that waits cannot be kept, and one that is kept cannot be released", async () => {
    await open(`payments/${await deposit("5.00", "waiting")}`);
    await badge("Waiting");
    assert.deepEqual(await buttons(), []);
    late = true;
    await badge("Received");

    await open(`payments/${await deposit("2.00", "held")}`);
    await unfold("Keep the money");
    assert.match(await text(), /ada can never be credited/);
    await press("Yes, keep it");
    await badge("Kept");
    assert.deepEqual(await buttons(), ["Refund"]);
  });

  await t.test("Z5912: a refund's form from before a release is refused", async () => {
    const id = await deposit("3.00", "held");
    await open(`payments/${id}`);
    await unfold("Refund");
    await api(`payments/${id}/release`, {});
    await press("Send refund");
    await badge("Released");
    assert.deepEqual(await api(`refunds?payment=${id}`), []);
  });

  await t.test("Z5913: a held deposit goes back whole", async () => {
    const id = await deposit("4.00", "held");
    await open(`payments/${id}`);
    await unfold("Refund");
    await page.getByLabel("Amount").fill("1.00");
    await press("Send refund");
    assert.match(await text(), /A held deposit goes back whole/);
    await page.getByLabel("Amount").fill("4.00");
    await press("Send refund");
    await badge("Confirmed");
    await open(`payments/${id}`);
    await badge("Refunded");
  });
});
