// Leaving a stolen key, in the SDK and in the browser wallet.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Key, newPhrase, NO_REFERENCE, signTransfer, stakeAddress, Wallet } from "../src/index.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger, OPENING } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { balance, heading, press, unlock } from "./support/page.ts";
import { createFunded, look, setUp } from "./support/scene.ts";
import { alice, bob, carol, network } from "./support/vectors.ts";

const RESERVE = BigInt(network.genesis.parameters.reserve);

const signed = (key: Key, sequence: number, recipient: string, amount: string) =>
  signTransfer(network, key, { sender: key.address, sequence, recipient, amount, reference: NO_REFERENCE });

test("a move takes all that a thief has left, and a sweep what comes later", async (t) => {
  const ledger = new Ledger();
  let hasStolen = false;
  // The thief pays just after the wallet has read its balance.
  const url = await gateway(t, ledger, (answer, path) => {
    if (!hasStolen && path.includes("/reads"))
      hasStolen = !!ledger.submit(signed(alice, 0, carol.address, "400"));
    return answer;
  });
  const wallet = new Wallet(new Client(network, [url], { timeoutMs: 120_000 }), alice, fileStore(scratch(t)));
  const to = Key.fromPhrase(newPhrase()).address;
  await assert.rejects(wallet.moveAll(alice.address), { code: "address" });
  await assert.rejects(wallet.moveAll(stakeAddress(to)), { code: "unspendable" });

  assert.equal((await wallet.moveAll(to)).amount, OPENING - RESERVE - 400n);
  assert.deepEqual(await wallet.moveAll(to), { amount: 0n, left: 0n, holds: [] });
  const sweeping = wallet.sweep(to).next();
  ledger.submit(signed(bob, 0, alice.address, "7"));
  assert.equal((await sweeping).value.amount, 7n);
});

test("the browser wallet moves to a new key, and goes on after a move that was cut short", async (t) => {
  const { ledger, url, page } = await setUp(t);
  const old = await createFunded(page, url);
  const leave = async (passphrase: string) => {
    await press(page, "My key was stolen");
    await page.getByLabel("New passphrase").fill(passphrase);
    await press(page, "Make the new wallet");
    await heading(page, "Your recovery phrase");
    const words = await page.getByRole("listitem").allTextContents();
    await press(page, "I have written them down");
    return Key.fromPhrase(words.join(" "));
  };
  const second = await leave("second passphrase");
  await heading(page, "Your money has moved");
  await page.getByText(/The old key still works/).waitFor();
  await look(page, "moved");
  assert.equal(ledger.transfers.at(-1)!.recipient, second.address);
  await press(page, "Open the new wallet");
  await heading(page, "Welcome back");
  await unlock(page, "second passphrase");
  await balance(page, network.formatAmount(10_000n - RESERVE));

  await page.route("**/v1/**", (route) => route.abort());
  await leave("third passphrase");
  await page.reload();
  await page.unroute("**/v1/**");
  ledger.submit(signed(bob, 0, old.address, "700"));
  await unlock(page, "third passphrase");
  await balance(page, network.formatAmount(10_700n - 2n * RESERVE));
});
