// What people get slightly wrong, or come back to, in the browser wallet and its till.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Key, newPhrase, signTransfer } from "../src/index.ts";
import { reference } from "./support/harness.ts";
import { alerted, balance, create, heading, PASSPHRASE, press, unlock } from "./support/page.ts";
import { createFunded, link, look, setUp } from "./support/scene.ts";
import { bob, carol, network, vectors } from "./support/vectors.ts";

describe("the browser wallet", { concurrency: 3 }, () => {
  test("says that another device has just paid a request (Z5902)", async (t) => {
    const { ledger, url, page } = await setUp(t);
    const key = await createFunded(page, url);
    const said = () => page.getByText(/This was paid before/).count();
    await page.goto(`${url}/#${link(1)}`);
    await heading(page, "Check this payment");
    const order = { recipient: carol.address, amount: "1250", reference: reference(1) };
    ledger.submit(signTransfer(network, key, { ...order, sender: key.address, sequence: 0 }));
    await press(page, "Pay 12.50");
    await heading(page, "Paid");
    assert.equal(await said(), 1);

    await page.goto(`${url}/#${link(2)}`);
    await press(page, "Pay 12.50");
    await heading(page, "Paid");
    assert.equal(await said(), 0);
  });

  test("keeps a refused offer across a reload (Z5903)", async (t) => {
    const { url, page } = await setUp(t);
    await page.goto(`${url}/#${link(1)}`);
    await create(page);
    await press(page, "Pay 12.50");
    await alerted(page, /not enough/);
    await page.reload();
    await unlock(page);
    await heading(page, "Check this payment");
  });

  test("takes a phrase with its numbers, even in columns (Z5903)", async (t) => {
    const { url, page } = await setUp(t);
    const phrase = newPhrase(12);
    const words = phrase.split(" ").map((word, at) => `${at + 1}. ${word}`);
    await page.goto(url);
    await press(page, "Restore from a recovery phrase");
    const rows = words.slice(0, 6).map((word, at) => `${word}\t${words[at + 6]}`);
    await page.getByLabel("Recovery phrase").fill(rows.join("\n"));
    await page.getByLabel("New passphrase").fill(PASSPHRASE);
    await press(page, "Restore");
    await press(page, "Receive");
    await page.getByText(Key.fromPhrase(phrase).address).waitFor();
  });

  test("shows the activity on a phone's first screen, and knows a page's address from a link (Z5903)", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    await look(page, "home");
    const { y, height } = (await page.getByRole("heading", { name: "Activity" }).boundingBox())!;
    assert.ok(y + height < 720, `the activity starts at ${y}`);
    await press(page, "Pay");
    await page.getByLabel("Payment link or address").fill("https://tea.example/checkout/17");
    await press(page, "Continue");
    await alerted(page, /address of a web page/);
  });

  test("leaves what went through to another payee off an offer (Z5903)", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    const refusing = t.mock.method(ledger, "submit", (..._: unknown[]) => "invalid");
    await page.goto(`${url}/#${link(1)}`);
    await press(page, "Pay 12.50");
    await press(page, "Go to wallet");
    refusing.mock.restore();
    ledger.submit(refusing.mock.calls[0]!.arguments[0] as Parameters<typeof ledger.submit>[0]);
    await balance(page, "87.50");
    await page.getByText(/went through/).waitFor();
    await page.goto(`${url}/#${link(2, { recipient: bob.address })}`);
    await heading(page, "Check this payment");
    assert.equal(await page.getByText(/went through/).count(), 0);
  });
});

describe("the browser's till", { concurrency: 2 }, () => {
  test("asks again for an address that is mistyped (Z5903)", async (t) => {
    const { url, page } = await setUp(t);
    await page.goto(`${url}/till.html#${carol.address.slice(0, -1)}`);
    await alerted(page, /mistyped/);
    await page.getByLabel("The shop's address").fill(carol.address);
    await press(page, "Continue");
    await heading(page, "New sale");
  });

  test("asks for keys at each start and sale, though it has one for every seat (Z5206)", async (t) => {
    const { url, page } = await setUp(t, (answer, path) =>
      path === "/v1/short-keys" ? { keys: vectors.short.keys } : answer,
    );
    await page.goto(`${url}/till.html#${carol.address}`);
    await page.getByText("4 of 4").waitFor();
    const asks = () => page.context().waitForEvent("request", (it) => it.url().includes("/v1/short-keys"));
    await page.goto("about:blank");
    await Promise.all([asks(), page.goto(`${url}/till.html#${carol.address}`)]);
    await page.getByLabel("Amount").fill("2");
    await press(page, "Charge");
    await Promise.all([asks(), press(page, "Give up this sale")]);
  });
});
