// The browser wallet pays nothing that is no longer wanted, and never leaves a payment's end unsaid.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { formatLink, signLink, signTransfer } from "../src/index.ts";
import { reference, shop } from "./support/harness.ts";
import { alerted, balance, heading, press, unlock } from "./support/page.ts";
import { createFunded, elsewhere, link, look, setUp } from "./support/scene.ts";
import { carol, key, network } from "./support/vectors.ts";

/** Pays 7.00 to Carol's bare address. */
async function send(page: Page, to = carol.address, amount = "7"): Promise<void> {
  await press(page, "Pay");
  await page.getByLabel("Payment link or address").fill(to);
  await press(page, "Continue");
  await page.getByLabel("Amount").fill(amount);
  await press(page, "Pay now");
}

/** Loses every transfer on its way, until the function that it returns is called. */
async function loseSignal(page: Page): Promise<() => Promise<void>> {
  await page.route("**/v1/transfers", (route) => route.abort());
  return () => page.unroute("**/v1/transfers");
}

/** A wallet at its home page, with a payment that has stalled. */
async function withPending(t: TestContext) {
  const { ledger, url, page } = await setUp(t);
  const { address } = await createFunded(page, url);
  ledger.stalled = true;
  await send(page);
  await heading(page, "Not confirmed yet");
  await press(page, "Go to wallet");
  return { ledger, page, address };
}

const notice = (page: Page, name: RegExp) => page.getByRole("status").getByRole("button", { name });

describe("the browser wallet", { concurrency: 3 }, () => {
  test("does not call a payment unwanted that may itself have paid the invoice (Z1265)", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    let invoice = { state: "open", due: "1250" };
    const origin = await shop(t, key(0x51).address, () => invoice);
    const order = { recipient: carol.address, amount: 1250n, reference: reference(1) };
    await page.goto(`${url}/#${formatLink(network, signLink(network, key(0x51), order, { origin }))}`);
    await page.route("**/v1/transfers", (route) => {
      invoice = { state: "paid", due: "0" };
      return route.abort();
    });
    await press(page, "Pay 12.50");
    await page.getByText(/The shop says that its invoice has been paid/).waitFor();
    assert.equal(await page.getByRole("heading", { name: "Not confirmed yet" }).count(), 1);
  });

  test("asks about no invoice for a deposit link (Z1426)", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    const origin = await shop(t, key(0x51).address, () => "nonsense");
    const deposit = { recipient: carol.address, reference: reference(1) };
    await send(page, formatLink(network, signLink(network, key(0x51), deposit, { origin })));
    await heading(page, "Paid");
  });

  test("pays at a counter whose shop cannot be asked, if its user agrees (Z1427)", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    const origin = await shop(t, key(0x51).address, () => "nonsense");
    const order = { recipient: carol.address, amount: 1250n, reference: reference(1) };
    await page.goto(
      `${url}/#${formatLink(network, signLink(network, key(0x51), order, { origin }))}&keys=KEYS`,
    );
    await press(page, "Pay 12.50");
    await alerted(page, /could not be asked/);
    page.once("dialog", (dialog) => dialog.accept());
    await press(page, "Pay 12.50");
    await heading(page, "Paid");
  });

  test("asks the shop before it pays, and offers only what is due", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    let invoice = { state: "open", due: "1250" };
    const origin = await shop(t, key(0x51).address, () => invoice);
    const order = { recipient: carol.address, amount: 1250n, reference: reference(1) };
    const signed = formatLink(network, signLink(network, key(0x51), order, { origin }));

    await page.goto(`${url}/#${signed}`);
    await heading(page, "Check this payment");
    invoice = { state: "cancelled", due: "1250" };
    await press(page, "Pay 12.50");
    await alerted(page, /cancelled this invoice\. Nothing was paid/);
    assert.equal(await page.getByRole("button", { name: "Pay 12.50" }).count(), 0);
    await look(page, "cancelled-invoice");
    for (const [state, message] of [
      ["paid", /already been paid/],
      ["expired", /has expired/],
    ] as const) {
      invoice = { state, due: "1250" };
      await page.goto(`${url}/#${signed}`);
      await heading(page, "This cannot be paid");
      await alerted(page, message);
    }

    await page.goto(`${url}/#${signed.slice(0, signed.indexOf("&reference"))}`);
    await page.getByText("may be cut off").waitFor();
    await look(page, "cut-off");

    invoice = { state: "open", due: "500" };
    await page.goto(`${url}/#${signed}`);
    await page.getByText("only this much is still due").waitFor();
    await look(page, "partly-paid");
    await press(page, "Pay 5.00");
    await heading(page, "Paid");
    assert.equal(ledger.counters(carol.address).credited, "500");
  });

  test("shows a pending payment at once, and does not let it be repeated by mistake", async (t) => {
    const { ledger, page, address } = await withPending(t);
    assert.deepEqual(await page.locator(".sum").allTextContents(), ["−7.00", "+100.00"]);
    assert.equal(await page.getByText("Complete").count(), 0);
    await look(page, "pending-home");
    await send(page);
    await heading(page, "Not confirmed yet");
    await press(page, "Go to wallet");

    // The validators finish it by themselves.
    ledger.stalled = false;
    ledger.submit(ledger.locks(address)[0]!);
    await notice(page, /7\.00.*went through/).waitFor();
    await send(page);
    await heading(page, "You have paid this before");
    await look(page, "went-through");
    assert.equal(ledger.counters(carol.address).credited, "700");
    await press(page, "Pay another 7.00");
    await heading(page, "Paid");
    assert.equal(ledger.counters(carol.address).credited, "1400");
  });

  test("lets a notice be dismissed for good, and still asks before it repeats that payment (T10)", async (t) => {
    const { ledger, page, address } = await withPending(t);
    await notice(page, /7\.00/).waitFor();
    assert.equal(await notice(page, /Dismiss/).count(), 0);

    ledger.stalled = false;
    ledger.submit(ledger.locks(address)[0]!);
    await notice(page, /7\.00.*went through/).waitFor();
    assert.equal(await notice(page, /Dismiss/).count(), 1);
    await press(page, "Dismiss");
    await notice(page, /7\.00/).waitFor({ state: "detached" });
    await page.reload();
    await unlock(page);
    await page.getByText("−7.00").waitFor();
    assert.equal(await notice(page, /7\.00/).count(), 0);
    await send(page);
    await heading(page, "You have paid this before");
  });

  test("goes on with a payment when asked, in a hidden tab too, and says when it is paid", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    const restore = await loseSignal(page);
    await page.goto(`${url}/#${link(1)}`);
    await press(page, "Pay 12.50");
    await page.getByText("will not send it again unless you ask").waitFor();
    await look(page, "timed-out");
    await press(page, "Keep trying");
    await page.evaluate(`Object.defineProperty(document, "hidden", { value: true })`);
    await restore();
    await heading(page, "Paid");
    assert.equal(ledger.counters(carol.address).credited, "1250");
  });

  test("cancels a payment that timed out, and says so only once the network has", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    const restore = await loseSignal(page);
    await send(page);
    await press(page, "Cancel this payment");
    await heading(page, "Cancelling");
    await look(page, "cancelling");
    await restore();
    await heading(page, "Cancelled");
    await press(page, "Done");
    await page.getByText("Complete").waitFor();
    await balance(page, "100.00");
    assert.deepEqual(await page.locator(".sum.void").allTextContents(), ["−7.00"]);
    assert.equal(ledger.counters(carol.address).credited, "0");
  });

  test("says that a payment was not paid if another device took its place", async (t) => {
    const { ledger, url, page } = await setUp(t);
    const key = await createFunded(page, url);
    await loseSignal(page);
    await send(page);
    await heading(page, "Not confirmed yet");
    ledger.submit(elsewhere(key, "100"));
    await page.reload();
    await unlock(page);
    await notice(page, /7\.00.*was not paid/).waitFor();
    assert.deepEqual(await page.locator(".sum").allTextContents(), ["−1.00", "−7.00", "+100.00"]);
    await page.getByText(/Not paid · .*\d{4}/).waitFor();
    await look(page, "not-paid");
  });

  test("does not call an order unpaid that another device has paid (F1)", async (t) => {
    const { ledger, url, page } = await setUp(t, (answer) => (answer === "pending" ? "not_found" : answer));
    const key = await createFunded(page, url);
    ledger.stalled = true;
    await page.goto(`${url}/#${link(1)}`);
    await press(page, "Pay 12.50");
    await heading(page, "Not confirmed yet");
    const { transfer } = ledger.locks(key.address)[0]!;
    ledger.stalled = false;
    ledger.submit(elsewhere(key, "100"));
    ledger.submit(signTransfer(network, key, { ...transfer, sequence: 1 }));
    await heading(page, "Paid by another payment");
    await look(page, "replaced");
  });

  test("signs for a till on the payer's word, if it cannot tell what was paid (T7)", async (t) => {
    const { ledger, url, page } = await setUp(t, (answer, path) =>
      path.includes("/receipts/") ? "not_found" : answer,
    );
    ledger.submit(elsewhere(await createFunded(page, url), "700"));
    await page.reload();
    await unlock(page);
    await balance(page, "93.00");
    await page.context().setOffline(true);
    await page.goto(`${url}/#${link(1)}&keys=AAAA`);
    for (const name of ["I have no signal", "Sign for 12.50"]) await press(page, name);
    await alerted(page, /cannot tell/);
    await page.getByLabel("I have checked").check();
    await press(page, "Sign for 12.50");
    await heading(page, "Show this to the till");
  });

  test("lists a payment to oneself so that the rows add up", async (t) => {
    const { url, page } = await setUp(t);
    const { address } = await createFunded(page, url);
    await send(page, address, "2");
    await press(page, "Done");
    await page.getByText("To yourself").waitFor();
    assert.deepEqual(await page.locator(".sum").allTextContents(), ["±2.00", "+100.00"]);
    await balance(page, "100.00");
  });
});
