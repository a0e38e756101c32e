// The browser wallet in Chromium. With SCREENSHOTS set to a folder, each screen is saved there.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { formatLink, Key, SHOP_KEYS_PATH, signLink, verifyReceipt } from "../src/index.ts";
import { certifyRun, padded, type Twist } from "./support/fake.ts";
import { reference, serve } from "./support/harness.ts";
import { alerted, balance, create, heading, press, unlock } from "./support/page.ts";
import { createFunded, elsewhere, link, look, setUp } from "./support/scene.ts";
import { carol, key, network, NOBODY } from "./support/vectors.ts";

test("a newcomer opens a link, makes a wallet, pays once, and restores it elsewhere", async (t) => {
  const { ledger, url, page, profile } = await setUp(t);
  await page.goto(`${url}/#${link(1)}`);
  await heading(page, "Make a wallet");
  await look(page, "create");
  const phrase = await create(page);
  await heading(page, "Check this payment");
  await press(page, "Pay 12.50");
  await alerted(page, /not enough/);
  await look(page, "review");
  await press(page, "Get test funds");
  await page.getByText("100.00").waitFor();
  await press(page, "Pay 12.50");
  await heading(page, "Paid");
  await look(page, "paid");
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Save receipt")]);
  assert.equal(
    verifyReceipt(network, JSON.parse(await readFile(await download.path(), "utf8"))).reference,
    reference(1),
  );
  await press(page, "Done");
  await balance(page, "87.50");
  await page.getByText("+100.00").waitFor();
  await look(page, "home");
  await press(page, "Receive");
  assert.equal(await page.locator("#address").textContent(), Key.fromPhrase(phrase).address);
  await look(page, "receive");
  await page.goto(`${url}/#${encodeURIComponent(link(1))}`);
  await heading(page, "You have paid this before");

  const other = await (await profile()).newPage();
  await other.goto(url);
  await press(other, "Restore from a recovery phrase");
  await other.getByLabel("Recovery phrase").fill(phrase);
  await unlock(other, "another passphrase");
  await balance(other, "87.50");
  await other.getByText("−12.50").waitFor();
  assert.equal(ledger.transfers.length, 2);
});

test("each mistake gets a plain message", async (t) => {
  const { ledger, url, page } = await setUp(t);
  await page.goto(url);
  await create(page);
  await balance(page, "0.00");
  await page.reload();
  await unlock(page, "wrong horse");
  await alerted(page, /passphrase is wrong/);
  await unlock(page);
  await press(page, "Pay");
  const mistakes = [
    [carol.address.replace("genz", "gena"), /mistyped/],
    [link(1, { recipient: NOBODY }), /nobody could ever spend/i],
    [link(1, { expires: 1 }), /expired/],
    [link(1).replace(network.id, "0".repeat(64)), /another network/],
  ] as const;
  for (const [text, message] of mistakes) {
    await page.getByLabel("Payment link or address").fill(text);
    await page.keyboard.press("Enter");
    await alerted(page, message);
  }
  await page.context().setOffline(true);
  await page.goto(`${url}/#${link(1)}`);
  await press(page, "Pay 12.50");
  await alerted(page, /cannot be reached/);
  assert.equal(ledger.seen.size, 0);
});

test("tabs that pay at once, and are closed with a payment pending, never sign twice", async (t) => {
  const { ledger, url, page } = await setUp(t);
  await page.goto(url);
  await create(page);
  await press(page, "Get test funds");
  await balance(page, "100.00");
  const context = page.context();
  await page.close();
  const payInTabs = async (orders: number[]) => {
    const tabs = await Promise.all(orders.map(() => context.newPage()));
    for (const [at, tab] of tabs.entries())
      await tab.goto(`${url}/#${link(orders[at]!)}`).then(() => unlock(tab));
    await Promise.all(tabs.map((tab) => heading(tab, "Check this payment")));
    await Promise.all(tabs.map((tab) => press(tab, "Pay 12.50")));
    return tabs;
  };
  for (const tab of await payInTabs([1, 2, 3, 3])) await heading(tab, "Paid").then(() => tab.close());

  ledger.stalled = true;
  for (const tab of await payInTabs([4])) await heading(tab, "Not confirmed yet").then(() => tab.close());
  assert.equal(ledger.equivocations, 0);
  ledger.seen.clear();
  ledger.stalled = false;
  const again = await context.newPage();
  await again.goto(url);
  await unlock(again);
  await again.getByRole("button", { name: /12\.50.*timed out/ }).click();
  assert.equal(ledger.seen.size, 0, "it was sent unasked");
  await press(again, "Keep trying");
  await heading(again, "Paid");
  await press(again, "Done");
  await balance(again, "50.00");
  assert.deepEqual(
    ledger.transfers
      .slice(1)
      .map((it) => it.reference)
      .sort(),
    [1, 2, 3, 4].map(reference),
  );
});

test("a link's label is never the headline, and is shown as nobody's word", async (t) => {
  const { url, page } = await setUp(t);
  await createFunded(page, url);
  await page.goto(`${url}/#${link(1, { label: "Harbor Tea ✓ Verified <b>" })}`);
  await page.getByRole("button", { name: "Pay 12.50" }).waitFor();
  assert.equal(await page.getByRole("heading", { name: /Harbor/ }).count(), 0);
  await page.getByText(/Harbor Tea ✓ Verified <b>.*Anyone can write/).waitFor();
  await look(page, "label");
});

test("the second half of an order can be paid, but only on purpose", async (t) => {
  const { ledger, url, page } = await setUp(t);
  await createFunded(page, url);
  await page.goto(`${url}/#${link(1)}`);
  await press(page, "Pay 12.50");
  await heading(page, "Paid");

  // A shop that wants 25.00 and has had 12.50 shows the very same link.
  await page.goto(`${url}/#${link(1)}`);
  await heading(page, "You have paid this before");
  await look(page, "paid-before");
  await press(page, "Pay another 12.50");
  await heading(page, "Paid");
  assert.equal(ledger.counters(carol.address).credited, "2500");
});

test("activity that does not add up to the balance says so", async (t) => {
  let isPruned = false;
  const { ledger, url, page } = await setUp(t, (answer, path) =>
    isPruned && path.includes("/receipts/") ? "not_found" : answer,
  );
  const key = await createFunded(page, url);
  await page.getByText("+100.00").waitFor();
  await page.getByText(/does not add up/).waitFor({ state: "hidden" });

  isPruned = true;
  ledger.submit(elsewhere(key, "700"));
  await page.reload();
  await unlock(page);
  await balance(page, "93.00");
  await page.getByText(/does not add up.*7\.00 that was sent/).waitFor();
  await look(page, "unlisted");
  await page.goto(`${url}/#${link(99, { amount: 700n })}`);
  await page.getByText(/cannot tell whether you have paid this before/).waitFor();
});

test("an account that cannot be thawed yet is told not to pay again", async (t) => {
  const { url, page } = await setUp(t);
  const key = await createFunded(page, url);
  await page.route("**/v1/transfers", (route) => {
    const proof = { first: route.request().postDataJSON(), second: elsewhere(key, "1") };
    const json = { code: "conflict", retry: false, proof };
    return route.fulfill({ status: 409, json, headers: { "access-control-allow-origin": "*" } });
  });
  await page.goto(`${url}/#${link(1)}`);
  await press(page, "Pay 12.50");
  await alerted(page, /Either may still go through, so do not pay again/);
  await look(page, "frozen");
  await press(page, "Go to wallet");
  await alerted(page, /Either may still go through, so do not pay again/);
});

test("a long run of payments takes room for its length, and each still has its whole receipt", async (t) => {
  const LENGTH = 256;
  const runTo = (recipient: string) =>
    certifyRun(
      Array.from({ length: LENGTH }, (_, sequence) => {
        return { sender: carol.address, sequence, recipient, amount: "1", reference: reference(sequence) };
      }),
    );
  // The run arrives together with the faucet's payment.
  const { url, page } = await setUp(t, (answer) => {
    const recipient = answer?.bundles?.[0]?.inclusions[0].transfer.recipient;
    return recipient ? { ...answer, bundles: [runTo(recipient), ...answer.bundles] } : answer;
  });
  await page.addInitScript(`
    window.storedBytes = 0;
    const add = IDBObjectStore.prototype.add;
    IDBObjectStore.prototype.add = function (value, key) {
      window.storedBytes += JSON.stringify(value).length;
      return add.call(this, value, key);
    };`);
  await createFunded(page, url);

  await page.getByText("+0.01").first().click();
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Save receipt")]);
  assert.equal(verifyReceipt(network, JSON.parse(await readFile(await download.path(), "utf8"))).amount, "1");
  const stored: number = await page.evaluate("window.storedBytes");
  assert.ok(stored > 100 * LENGTH && stored < 2_000 * LENGTH, `${stored} bytes were stored`);
});

test("a restore warns of signed payments that nothing holds", async (t) => {
  const { url, page } = await setUp(t);
  await page.goto(url);
  await press(page, "Restore from a recovery phrase");
  await page.getByText(/cannot be found.*can still go through/).waitFor();
  await look(page, "restore");
});

test("a shop is named only by its own signature, is remembered, and a look-alike is pointed out", async (t) => {
  const { ledger, url, page } = await setUp(t);
  const shops = { "https://harbortea.example": key(0x50), "https://harb0r-tea.example": key(0x51) };
  for (const [origin, { address }] of Object.entries(shops)) {
    const headers = { "access-control-allow-origin": "*" };
    await page.route(`${origin}/**`, (route) => route.fulfill({ body: "Back at the shop" }));
    await page.route(origin + SHOP_KEYS_PATH, (route) =>
      route.fulfill({ json: { link_keys: [address] }, headers }),
    );
  }
  const open = (order: number, seed: number, origin: string) => {
    const bare = {
      recipient: carol.address,
      amount: 1250n,
      reference: reference(order),
      label: "Harbor Tea",
    };
    const signed = signLink(network, key(seed), bare, { origin, returnPath: "/orders/1" });
    return page.goto(`${url}/#${formatLink(network, signed)}`);
  };
  await createFunded(page, url);

  await open(1, 0x51, "https://harbortea.example");
  await alerted(page, /forged or altered/);
  await open(1, 0x50, await serve(t, async (_, response) => response.writeHead(404).end()));
  await alerted(page, /could not be asked/);
  await heading(page, "This cannot be paid");
  assert.equal(await page.getByText("signed the link").count(), 0);

  await open(1, 0x50, "https://harbortea.example");
  await heading(page, "harbortea.example");
  await page.getByText("has not paid it before").waitFor();
  await press(page, "Pay 12.50");
  await heading(page, "Paid");
  await look(page, "shop-paid");
  await press(page, "Return to harbortea.example");
  await page.waitForURL("https://harbortea.example/orders/1");

  await open(2, 0x50, "https://harbortea.example");
  await unlock(page);
  await page.getByText("You have paid it once").waitFor();
  await look(page, "shop");
  await open(2, 0x51, "https://harb0r-tea.example");
  await alerted(page, /This is not harbortea.example/);
  assert.equal(await page.getByRole("heading", { name: /Harbor Tea/ }).count(), 0);
  await look(page, "look-alike");
  await press(page, "Cancel");
  await page.getByRole("button", { name: /harbortea.example.*12.50/ }).waitFor();
  assert.equal(ledger.transfers.length, 2);
});

test("with an indexer, a restored wallet shows all its history, and never follows a feed", async (t) => {
  let feedEvents = 0;
  const pruned: Twist = (answer, path) => {
    if (path.endsWith("/payments")) feedEvents++;
    return path.includes("/receipts/") ? "not_found" : answer;
  };
  const { ledger, url, page, profile } = await setUp(t, pruned, true);
  await page.goto(url);
  const phrase = await create(page);
  await press(page, "Get test funds");
  await balance(page, "100.00");
  await page.goto(`${url}/#${encodeURIComponent(`web+${link(1)}`)}`);
  await press(page, "Pay 12.50");
  await heading(page, "Paid");
  await page.goto(`${url}/#lantern:${carol.address}?amount=3`);
  await press(page, "Pay 3.00");
  await page.getByLabel("Your name for this address").fill("Carol");
  await press(page, "Done");
  // Until the wallet has read its balance again, it shows the list from before that payment, which was complete too.
  await page.getByText("−3.00").waitFor();
  await page.getByText("Complete: these payments add up").waitFor();
  await press(page, "Pay");
  await page.getByRole("button", { name: "Carol" }).waitFor();
  await look(page, "recent");

  const other = await (await profile()).newPage();
  await other.goto(url);
  await press(other, "Restore from a recovery phrase");
  await other.getByLabel("Recovery phrase").fill(phrase);
  await unlock(other, "another passphrase");
  await other.getByText("Complete: these payments add up").waitFor();
  assert.deepEqual(await other.locator(".sum").allTextContents(), ["−3.00", "−12.50", "+100.00"]);
  await look(other, "restored");
  await other.goto(`${url}/#${link(1)}`);
  await heading(other, "You have paid this before");
  assert.deepEqual([feedEvents, ledger.transfers.length], [0, 3]);
});

test("once Pay is pressed, nothing offers to cancel it, and no other link replaces it", async (t) => {
  let held = Promise.resolve();
  const { ledger, url, page } = await setUp(t, (answer) => held.then(() => answer));
  await createFunded(page, url);

  for (const name of ["Pay 12.50", "Pay another 12.50"]) {
    await page.goto(`${url}/#${link(1)}`);
    assert.ok(await page.getByRole("button", { name: "Cancel" }).isEnabled());
    await page.getByRole("button", { name, disabled: false }).waitFor();
    let release = () => {};
    held = new Promise((resolve) => (release = resolve));
    await press(page, name);
    await page.goto(`${url}/#${link(2, { amount: 1n })}`);
    await page.waitForURL(`${url}/`);
    assert.deepEqual(await page.locator("main button:enabled").allTextContents(), [name]);
    release();
    await heading(page, "Paid");
  }
  assert.equal(ledger.counters(carol.address).credited, "2500");
});

test("a shop cannot change the amount under the payer's finger", async (t) => {
  const { ledger, url, page } = await setUp(t);
  await createFunded(page, url);
  // Presses each button that pays in the moment that it appears.
  await page.evaluate(`new MutationObserver(() => {
    for (const button of document.querySelectorAll("main button"))
      if (/^Pay .*\\d/.test(button.textContent)) button.click();
  }).observe(document.querySelector("main"), { childList: true })`);

  // The shop holds its answer about the dear link, and so chooses when that would be shown.
  const origin = "https://tea.example";
  const asked = page.waitForRequest(origin + SHOP_KEYS_PATH);
  let answer = async () => {};
  await page.route(origin + SHOP_KEYS_PATH, (route) => {
    const headers = { "access-control-allow-origin": "*" };
    answer = () => route.fulfill({ json: { link_keys: [key(0x51).address] }, headers });
  });
  const dear = { recipient: carol.address, amount: 9900n };
  await page.goto(`${url}/#${formatLink(network, signLink(network, key(0x51), dear, { origin }))}`);
  await asked;
  await page.goto(`${url}/#${link(1)}`);
  await heading(page, "Check this payment");
  await answer();

  await press(page, "Pay 12.50");
  await heading(page, "Paid");
  await page.goto(`${url}/#${link(1)}`);
  await page.getByRole("button", { name: "Pay another 12.50", disabled: false }).waitFor();
  // A window that hid the wallet closes, just as the payer presses.
  await page.evaluate(`dispatchEvent(new Event("focus"));
    [...document.querySelectorAll("button")].find((it) => it.textContent.startsWith("Pay another")).click()`);
  await press(page, "Cancel");
  await balance(page, "87.50");
  assert.equal(ledger.counters(carol.address).credited, "1250");
});

test("a restored wallet calls no paid link expired, and pays no doubtful one without the payer's word", async (t) => {
  let isPruned = false;
  const { ledger, url, page } = await setUp(t, (answer, path) =>
    isPruned && path.includes("/receipts/") ? "not_found" : answer,
  );
  const key = await createFunded(page, url);
  isPruned = true;
  ledger.submit(elsewhere(key, "700"));
  const expired = `${url}/#${link(99, { amount: 700n, expires: 1 })}`;
  await page.goto(expired);
  await alerted(page, /has expired.*cannot tell whether/);

  await page.goto(`${url}/#${link(1)}`);
  await press(page, "Pay 12.50");
  await alerted(page, /cannot tell whether this was paid before/);
  assert.equal(ledger.counters(key.address).next, 1);
  await page.getByLabel("I have checked").check();
  await look(page, "doubt");
  await press(page, "Pay 12.50");
  await heading(page, "Paid");

  isPruned = false;
  await page.goto(expired);
  await heading(page, "You have paid this before");
  assert.equal(await page.getByRole("button", { name: /Pay another/ }).count(), 0);
});

test("a padded receipt does not stop the wallet", async (t) => {
  const { url, page } = await setUp(t);
  await createFunded(page, url);
  await page.route("**/v1/transfers", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: padded(await response.text()) });
  });
  await page.goto(`${url}/#${link(1)}`);
  await press(page, "Pay 12.50");
  await heading(page, "Paid");
});

test("a payment whose receipt only the history shows is listed once", async (t) => {
  const pruned: Twist = (answer, path) =>
    answer === "pending" || path.includes("/receipts/") ? "not_found" : answer;
  const { ledger, url, page } = await setUp(t, pruned, true);
  const key = await createFunded(page, url);
  ledger.stalled = true;
  await page.goto(`${url}/#${link(1)}`);
  await press(page, "Pay 12.50");
  await heading(page, "Not confirmed yet");

  await page.goto("about:blank");
  ledger.stalled = false;
  ledger.submit(ledger.locks(key.address)[0]!);
  await page.goto(url);
  await unlock(page);
  await page.getByText("Complete: these payments add up").waitFor();
  assert.deepEqual(await page.locator(".sum").allTextContents(), ["−12.50", "+100.00"]);
});
