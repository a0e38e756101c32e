// What an owner does in the browser wallet beside paying: asking for money, keeping the phrase, and finding the way.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Key, newPhrase, parseLink, signTransfer } from "../src/index.ts";
import { alerted, balance, create, heading, press, unlock } from "./support/page.ts";
import { createFunded, link, look, setUp } from "./support/scene.ts";
import { alice, network } from "./support/vectors.ts";

describe("the browser wallet", { concurrency: 3 }, () => {
  test("asks for an amount, and sees it arrive though the balance had not loaded", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.route("**/v1/**", (route) => route.abort());
    await page.goto(url);
    await create(page);
    const request = async (typed: string) => {
      await page.getByLabel("Amount").fill(typed);
      await press(page, "Make request");
    };
    for (const [typed, amount] of [
      [".5", 50n],
      ["1,50", 150n],
    ] as const) {
      if (amount === 150n) await press(page, "Back");
      await press(page, "Receive");
      await press(page, "Ask for an amount");
      await request("1,500");
      await alerted(page, /Write the amount/);
      await request(typed);
      await press(page, "Copy link");
      await page.getByText("Copied").waitFor();
      assert.equal(
        parseLink(network, await page.evaluate(() => navigator.clipboard.readText())).amount,
        amount,
      );
    }

    await page.unroute("**/v1/**");
    await page.getByText("0.00", { exact: true }).waitFor();
    const { recipient, reference } = parseLink(
      network,
      await page.evaluate(() => navigator.clipboard.readText()),
    );
    const transfer = { sender: alice.address, sequence: 0, recipient, amount: "150", reference: reference! };
    ledger.submit(signTransfer(network, alice, transfer));
    await page.getByText("1.50 has arrived").waitFor();
    await look(page, "request");
  });

  test("a leaked key does not open the stored phrase, even one that an earlier release stored (U27)", async (t) => {
    const { url, page } = await setUp(t);
    await page.goto(url);
    const phrase = await create(page);
    await balance(page, "0.00");
    const key = Key.fromPhrase(phrase);
    const secret = sha256(hexToBytes(key.sign("lantern/browser-wallet/backup", new Uint8Array())));
    const name = `lantern-pay/${key.address}/backup`;
    const underKey = () => page.evaluate((name) => localStorage.getItem(name), name);
    assert.equal(await underKey(), null);

    const old = bytesToHex(managedNonce(xchacha20poly1305)(secret).encrypt(utf8ToBytes(phrase)));
    await page.evaluate(`localStorage.removeItem("lantern-pay/${key.address}/phrase")`);
    await page.evaluate(`localStorage.setItem("${name}", "${old}")`);
    await page.reload();
    await unlock(page);
    await balance(page, "0.00");
    assert.equal(await underKey(), null);
    await press(page, "Check your recovery phrase");
    await press(page, "Show the words again");
    await unlock(page);
    await heading(page, "Your recovery phrase");
    assert.equal((await page.getByRole("listitem").allTextContents()).join(" "), phrase);
  });

  test("a replaced wallet's phrase is not left under its key (Z1905)", async (t) => {
    const { url, page } = await setUp(t);
    await page.goto(url);
    const name = `lantern-pay/${alice.address}/backup`;
    await page.evaluate((name) => localStorage.setItem(name, "00"), name);
    await create(page);
    await balance(page, "0.00");
    assert.equal(await page.evaluate((name) => localStorage.getItem(name), name), null);
  });

  test("checks the owner's copy of the phrase, and shows it again only for the passphrase", async (t) => {
    const { url, page } = await setUp(t);
    await page.goto(url);
    const phrase = await create(page);
    await balance(page, "0.00");
    await look(page, "unchecked");
    assert.ok(!(await page.evaluate(() => JSON.stringify(localStorage))).includes(phrase));
    await press(page, "Check your recovery phrase");
    await press(page, "Show the words again");
    await unlock(page, "wrong horse");
    await alerted(page, /passphrase is wrong/);
    await unlock(page);
    await heading(page, "Your recovery phrase");
    assert.equal((await page.getByRole("listitem").allTextContents()).join(" "), phrase);
    await press(page, "Hide");

    await page.getByRole("textbox").fill(newPhrase(12));
    await press(page, "Check");
    await alerted(page, /another wallet/);
    await look(page, "check-phrase");
    await page.getByRole("textbox").fill(phrase);
    for (const name of ["Check", "Done", "Recovery phrase"]) await press(page, name);
  });

  test("keeps an offer over a reload until it is paid, and goes home on Back", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    await press(page, "Receive");
    await page.goBack();
    await balance(page, "100.00");

    await page.goto(`${url}/#${link(1)}`);
    await heading(page, "Check this payment");
    await page.reload();
    await unlock(page);
    await page.route(
      "**/v1/transfers",
      async (route) => {
        await page.getByText("Waiting for the network").waitFor();
        await route.continue();
      },
      { times: 1 },
    );
    await press(page, "Pay 12.50");
    await heading(page, "Paid");
    await page.reload();
    await unlock(page);
    await balance(page, "87.50");
  });
});
