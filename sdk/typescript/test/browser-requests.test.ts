// In the browser wallet, "paid" means that this payment was made for this request, and a press does what it was aimed at.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { formatLink, NO_REFERENCE, parseLink, signLink, signTransfer } from "../src/index.ts";
import type { Ledger, Twist } from "./support/fake.ts";
import { reference, shop } from "./support/harness.ts";
import { alerted, balance, create, heading, press, unlock } from "./support/page.ts";
import { createFunded, link, look, setUp } from "./support/scene.ts";
import { bob, carol, key, network } from "./support/vectors.ts";

/** A refusal spares the timeout. */
const refusing: Twist = (answer) => (answer === "pending" ? "not_found" : answer);

function bobPays(ledger: Ledger, recipient: string, amount: string, reference = NO_REFERENCE): void {
  const sequence = ledger.counters(bob.address).next;
  ledger.submit(signTransfer(network, bob, { sender: bob.address, sequence, recipient, amount, reference }));
}

/** The link of an invoice of 12.50, whose shop says what `invoice` holds. */
async function invoiced(t: TestContext, invoice: object, more = {}): Promise<string> {
  const origin = await shop(t, key(0x51).address, () => invoice);
  const order = { recipient: carol.address, amount: 1250n, reference: reference(1), ...more };
  return formatLink(network, signLink(network, key(0x51), order, { origin }));
}

/** A wallet whose payment of `paid` was lost on its way, and waits for its payer. */
async function timedOut(t: TestContext, paid = link(1)) {
  const { ledger, url, page } = await setUp(t, refusing);
  const { address } = await createFunded(page, url);
  ledger.stalled = true;
  await page.goto(`${url}/#${paid}`);
  await press(page, "Pay 12.50");
  await page.getByRole("button", { name: "Keep trying" }).waitFor();
  return { ledger, url, page, address };
}

const reload = (page: Page) => page.reload().then(() => unlock(page));

describe("the browser wallet", { concurrency: 3 }, () => {
  test("ticks a request only for its own money, and keeps it over a reload (Z3402, Z3410)", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    const { address } = await createFunded(page, url);
    const copied = async () => {
      await press(page, "Copy link");
      await page.getByText("Copied").waitFor();
      return parseLink(network, await page.evaluate(() => navigator.clipboard.readText())).reference;
    };
    for (const name of ["Receive", "Ask for an amount"]) await press(page, name);
    await page.getByLabel("Amount").fill("7");
    await press(page, "Make request");
    const own = await copied();

    bobPays(ledger, address, "700");
    bobPays(ledger, address, "700", reference(5));
    await page.getByText("114.00").waitFor();
    assert.equal(await page.getByText("has arrived").count(), 0);
    await look(page, "request-waiting");
    bobPays(ledger, address, "300", own);
    await page.getByText("Only 3.00 has come. 4.00 is still due.").waitFor();
    await look(page, "request-partly-paid");

    await reload(page);
    assert.equal(await copied(), own);
    bobPays(ledger, address, "400", own);
    await page.getByText("✓ 7.00 has arrived.").waitFor();

    for (const name of ["Back", "Receive"]) await press(page, name);
    await page.getByText(/Last received: \d\.00 from lp1/).waitFor();
    await look(page, "address-latest");
    await reload(page);
    await balance(page, "121.00");
  });

  test("does not guess whether a mark stands for thousands (Z3410)", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    await page.goto(`${url}/#lantern:${carol.address}`);
    const answer = page.getByRole("alert").filter({ hasText: /./ }).or(page.getByText("This is final"));
    for (const typed of ["1.000", "1,000", "12.500", "1.000,00", "1,000.00"]) {
      await page.getByLabel("Amount").fill(typed);
      await press(page, "Pay now");
      assert.match(await answer.innerText(), /Write the amount/, typed);
      if (typed === "1.000") await look(page, "two-readings");
    }
    assert.equal(ledger.counters(carol.address).credited, "0");
  });

  test("does not cancel a payment for a second tap on Keep trying (Z3403)", async (t) => {
    const { ledger, page } = await timedOut(t);
    // Presses Cancel in the moment that it takes the other's place.
    await page.evaluate(`new MutationObserver(() => {
      for (const button of document.querySelectorAll("main button"))
        if (button.textContent === "Cancel this payment") button.click();
    }).observe(document.querySelector("main"), { childList: true })`);
    await press(page, "Keep trying");
    await page.getByText("Keep this wallet open").waitFor();
    assert.equal(await page.locator("main h1").innerText(), "Not confirmed yet");
    ledger.stalled = false;
    await page.getByText("This is final").waitFor();
    assert.equal(await page.getByText("too late to cancel").count(), 0);
  });

  test("does not send a payment that its payer cancels, though the gateway still shows it (Z3401)", async (t) => {
    const { ledger, page } = await timedOut(t);
    await press(page, "Cancel this payment");
    await heading(page, "Cancelling");
    ledger.stalled = false;
    await page.getByRole("heading", { name: /^(Cancelled|Paid)$/ }).waitFor();
    assert.equal(ledger.counters(carol.address).credited, "0");
    await heading(page, "Cancelled");
  });

  test("shows two devices Paid only for two transfers (Z3404)", async (t) => {
    const { ledger, url, page, profile } = await setUp(t);
    await page.goto(url);
    const phrase = await create(page);
    await press(page, "Get test funds");
    await balance(page, "100.00");
    const other = await (await profile()).newPage();
    await other.goto(url);
    await press(other, "Restore from a recovery phrase");
    await other.getByLabel("Recovery phrase").fill(phrase);
    await unlock(other);
    await balance(other, "100.00");

    // Neither transfer reaches the network until both are signed.
    const devices = [page, other];
    const signed = Promise.all(devices.map((it) => it.waitForRequest("**/v1/transfers")));
    const pay = async (device: Page) => {
      await device.route("**/v1/transfers", (route) => signed.then(() => route.continue()));
      await device.goto(`${url}/#lantern:${carol.address}?amount=3`);
      await press(device, "Pay 3.00");
      return device.getByRole("heading", { name: /^(Paid|Not paid)$/ }).innerText();
    };
    const paid = (await Promise.all(devices.map(pay))).filter((it) => it === "Paid");
    assert.ok(paid.length > 0);
    assert.equal(ledger.counters(carol.address).credited, `${300 * paid.length}`);
  });

  for (const state of ["cancelled", "expired"])
    test(`says to ask for a refund if the invoice was ${state} before the payment went through (Z3405)`, async (t) => {
      const invoice = { state: "open", due: "1250" };
      const { ledger, page, address } = await timedOut(t, await invoiced(t, invoice));
      invoice.state = state;
      ledger.stalled = false;
      ledger.submit(ledger.locks(address)[0]!);
      await page.getByText("Ask the shop for your order or a refund").waitFor();
      assert.equal(await page.locator(".tick").count(), 0);
      await look(page, `after-${state}`);

      await page.route(/lantern-pay\.json/, (route) => route.abort());
      await reload(page);
      await page.getByRole("button", { name: /order had closed/ }).click();
      await heading(page, "Sent, but the order had closed");
      if (state === "cancelled") return;
      // The shop learns that it was in time after all.
      invoice.state = "paid";
      await page.unroute(/lantern-pay\.json/);
      await heading(page, "Paid");
    });

  test("says so too if the receipt is dated after a plain link's deadline (Z3405)", async (t) => {
    const { url, page } = await setUp(t);
    // Only a slow clock lets the wallet send it.
    await page.clock.setSystemTime(Date.now() - 7_200_000);
    await createFunded(page, url);
    await page.goto(`${url}/#${link(1, { expires: Math.floor(Date.now() / 1000) - 60 })}`);
    await press(page, "Pay 12.50");
    await heading(page, "Sent, but the order had closed");
  });

  test("knows with no gateway that a cancelled payment was not made (Z3407)", async (t) => {
    const { ledger, page } = await timedOut(t);
    ledger.seen.clear();
    ledger.stalled = false;
    await press(page, "Cancel this payment");
    await heading(page, "Cancelled");
    await press(page, "Done");
    await page.route("**/v1/**", (route) => route.abort());
    await reload(page);
    assert.match(await page.getByRole("button", { name: /−12\.50/ }).innerText(), /Cancelled/);
    assert.equal(await page.getByText("may have been made").count(), 0);
  });

  test("closes its tab only after the checkout's own payment (Z3408)", async (t) => {
    const { url, page } = await setUp(t);
    await page.addInitScript(`window.closes = 0; window.close = () => window.closes++`);
    await createFunded(page, url);
    await page.goto(`${url}/?from=checkout#${link(1)}`);
    await unlock(page);
    for (const name of ["Pay 12.50", "Done", "Pay"]) await press(page, name);
    assert.equal(await page.evaluate("closes"), 1);

    await page.getByLabel("Payment link or address").fill(link(2));
    for (const name of ["Continue", "Pay 12.50", "Done"]) await press(page, name);
    await balance(page, "75.00");
    assert.equal(await page.evaluate("closes"), 1);
  });

  test("goes by the shop's clock, and names its own if there is no other (Z3410)", async (t) => {
    const { url, page } = await setUp(t);
    await page.clock.setSystemTime(Date.now() + 1_200_000);
    await createFunded(page, url);
    const expires = Math.floor(Date.now() / 1000) + 900;
    await page.goto(`${url}/#${link(2, { expires })}`);
    await alerted(page, /expired by this device's clock.*If that is wrong/);
    await look(page, "fast-clock");
    await page.goto(`${url}/#${await invoiced(t, { state: "open", due: "1250" }, { expires })}`);
    await press(page, "Pay 12.50");
    await heading(page, "Paid");
  });
});
