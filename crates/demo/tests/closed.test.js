// The wallet pays nothing that the shop has closed, and no request twice.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launch, look } from "./browser.js";
import { startDemo } from "./demo.js";
import { fundedWallet, loseTransfers, press, shows } from "./wallet.js";

test("the wallet pays only what is wanted", { timeout: 900_000 }, async (t) => {
  const demo = await startDemo(t);
  const bare = await fetch(`${demo.shop}/wallet`);
  assert.deepEqual([bare.status, new URL(bare.url).pathname], [200, "/wallet/"], "T10");
  const browser = await launch(t);
  const post = async (path, body = {}) => {
    const headers = { authorization: `Bearer ${demo.api_key}`, "content-type": "application/json" };
    const response = await fetch(`${demo.shop}/v1/${path}`, { method: "POST", headers, body: JSON.stringify(body) });
    assert.ok(response.ok, path);
    return response.json();
  };
  const open = (phone, link) => phone.goto(`${demo.shop}/wallet/#${link}`);
  const silence = async (phone) => {
    await phone.route(/lantern-pay\.json/, (route) => route.abort());
    return () => phone.unroute(/lantern-pay\.json/);
  };
  /** A wallet whose payment of a new invoice was lost on its way. */
  const timedOut = async (t) => {
    const [phone, invoice] = [await fundedWallet(t, browser, demo), await post("invoices", { amount: "700" })];
    const restore = await loseTransfers(phone);
    await open(phone, invoice.payment_link);
    await press(phone, "Pay 7.00 TEST");
    await phone.getByRole("button", { name: "Keep trying" }).waitFor();
    await restore();
    return { phone, invoice };
  };
  const cancels = async (phone, shopsWord, name = "No longer wanted") => {
    await shows(phone, name);
    await phone.getByText(shopsWord).waitFor();
    await look(phone, "wallet-unwanted");
    assert.equal(await phone.getByRole("button", { name: "Keep trying" }).count(), 0);
    await press(phone, "Cancel this payment");
    await shows(phone, "Cancelled");
  };

  await t.test("Keep trying does not pay an invoice that was cancelled (T1)", async (t) => {
    const { phone, invoice } = await timedOut(t);
    await post(`invoices/${invoice.id}/cancel`);
    await press(phone, "Keep trying");
    await cancels(phone, "The shop has cancelled its invoice");
  });

  await t.test("a link that is opened again says that another has paid it (T1)", async (t) => {
    const { phone, invoice } = await timedOut(t);
    demo.lantern("pay", invoice.payment_link, "--wallet", "localnet/wallets/alice");
    const headers = { authorization: `Bearer ${demo.api_key}` };
    const read = async () => (await fetch(`${demo.shop}/v1/invoices/${invoice.id}?wait=20`, { headers })).json();
    while ((await read()).status === "open");
    await open(phone, invoice.payment_link);
    await cancels(phone, "its invoice has been paid", "Not confirmed yet");
  });

  await t.test("a refused link does not hide a payment of the rest of its invoice (Z1268)", async (t) => {
    const [phone, friend] = [await fundedWallet(t, browser, demo), await fundedWallet(t, browser, demo)];
    const payRest = async () => {
      const invoice = await post("invoices", { amount: "1000" });
      const link = invoice.payment_link;
      const reference = link.match(/reference=\w+/)[0];
      await open(friend, `${link.split("?")[0]}?${reference}`);
      await friend.getByLabel("Amount").fill("3");
      await friend.getByRole("button", { name: /^Pay/ }).click();
      await shows(friend, "Paid");
      const ask = async () => (await fetch(`${demo.shop}/.well-known/lantern-pay.json?${reference}`)).json();
      while ((await ask()).invoice?.due !== "700") await setTimeout(200);
      await open(phone, link);
      await press(phone, "Pay 7.00 TEST");
      return invoice;
    };
    const paid = await payRest();
    await shows(phone, "Paid");
    const restore = await silence(phone);
    await open(phone, paid.payment_link);
    await phone.getByText("This wallet has paid 7.00 TEST").waitFor();
    await restore();

    await loseTransfers(phone);
    const lost = await payRest();
    await phone.getByRole("button", { name: "Keep trying" }).waitFor();
    await post(`invoices/${lost.id}/cancel`);
    await open(phone, lost.payment_link);
    await shows(phone, "No longer wanted");
  });

  await t.test("Keep trying waits for a shop that cannot be asked (T1)", async (t) => {
    const { phone } = await timedOut(t);
    const restore = await silence(phone);
    await press(phone, "Keep trying");
    await phone.getByText("its shop could not be asked").waitFor();
    await restore();
    await shows(phone, "Paid");
  });

  await t.test("a shop that cannot be asked is not paid (T3)", async (t) => {
    const [phone, invoice] = [await fundedWallet(t, browser, demo), await post("invoices", { amount: "700" })];
    const restore = await silence(phone);
    await open(phone, invoice.payment_link);
    await shows(phone, "This cannot be paid");
    assert.match(await phone.getByRole("alert").textContent(), /could not be asked/);
    await restore();
    await open(phone, invoice.payment_link);
    await press(phone, "Pay 7.00 TEST");
    await shows(phone, "Paid");
  });

  await t.test("a request is paid once, and the next for that amount is new (T2)", async (t) => {
    const [payer, payee] = [await fundedWallet(t, browser, demo), await fundedWallet(t, browser, demo)];
    await payee.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    for (let requests = 0; requests < 2; requests++) {
      for (const name of ["Receive", "Ask for an amount"]) await press(payee, name);
      await payee.getByLabel("Amount").fill("3");
      for (const name of ["Make request", "Copy link"]) await press(payee, name);
      await payee.getByText("Copied").waitFor();
      const link = await payee.evaluate(() => navigator.clipboard.readText());
      await open(payer, link);
      await press(payer, "Pay 3.00 TEST");
      await shows(payer, "Paid");
      await open(payer, link);
      await shows(payer, "You have paid this before");
      await press(payee, "Back");
    }
    await payee.getByText("106.00").waitFor();
  });

  await t.test("a price of the whole balance leaves test funds on offer (Z3410)", async (t) => {
    const phone = await fundedWallet(t, browser, demo);
    await open(phone, (await post("invoices", { amount: "10000" })).payment_link);
    await phone.getByRole("definition").filter({ hasText: "100.00 TEST" }).waitFor();
    assert.ok(await phone.getByRole("button", { name: "Get test funds" }).isVisible());
  });

  await t.test("a payment that its owner shuts out is not blamed on another copy (Z3410)", async (t) => {
    const { phone } = await timedOut(t);
    for (const name of ["Go to wallet", "I have lost a device", "Shut them out"]) await press(phone, name);
    await shows(phone, "Old payments are shut out");
    await press(phone, "Go to wallet");
    await phone.getByRole("button", { name: /Not paid|Held/ }).click();
    await look(phone, "wallet-shut-out");
    assert.doesNotMatch(await phone.locator("main").innerText(), /another copy/i);
  });

  await t.test("many open checkouts leave the wallet a connection, and each still follows its invoice (Z3410)", async (t) => {
    const phone = await fundedWallet(t, browser, demo);
    const checkouts = [];
    while (checkouts.length < 7) {
      const [tab, invoice] = [await phone.context().newPage(), await post("invoices", { amount: "100" })];
      await Promise.all([tab.waitForResponse(/events/), tab.goto(invoice.checkout_url)]);
      checkouts.push({ tab, invoice });
    }
    const [{ tab, invoice }] = checkouts;
    await open(phone, invoice.payment_link);
    await press(phone, "Pay 1.00 TEST");
    await shows(tab, "Paid");
  });
});
