// Leaving a stolen key, in the SDK and in the browser wallet.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { Client, Key, newPhrase, NO_REFERENCE, signTransfer, stakeAddress, Wallet } from "../src/index.ts";
import { callOffOf } from "../src/lane.ts";
import { fileStore } from "../src/node.ts";
import { gateway, Ledger, OPENING, type Twist } from "./support/fake.ts";
import { scratch } from "./support/harness.ts";
import { amounts, order } from "./support/orders.ts";
import { balance, heading, press, unlock } from "./support/page.ts";
import { createFunded, link, look, setUp } from "./support/scene.ts";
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

async function open(t: TestContext, ledger: Ledger, twist?: Twist) {
  const client = new Client(network, [await gateway(t, ledger, twist)], { timeoutMs: 120_000 });
  return new Wallet(client, alice, fileStore(scratch(t)));
}

for (const [name, payee] of Object.entries({
  another: carol.address,
  "the account itself (Z5214)": alice.address,
}))
  test(`a move wins against a thief who pays between any two reads (Z4821), to ${name}`, async (t) => {
    const ledger = new Ledger();
    const steal = () => ledger.submit(signed(alice, ledger.counters(alice.address).next, payee, "100"));
    const wallet = await open(t, ledger, (answer, path) => {
      if (path.includes("/reads") && ledger.receipts.length < 40) steal();
      return answer;
    });
    await wallet.moveAll(bob.address);
    assert.ok(ledger.receipts.length < 40, "the move waited for the thief to stop");
    assert.equal(ledger.rows(alice.address)[0]!.balance, RESERVE);
  });

test("a thief's call-off does not end a move (Z7202)", async (t) => {
  const ledger = new Ledger();
  const submit = ledger.submit.bind(ledger);
  t.mock.method(ledger, "submit").mock.mockImplementationOnce((move) => {
    submit(signTransfer(network, alice, callOffOf(move.transfer)));
    return submit(move);
  });
  assert.equal((await (await open(t, ledger)).moveAll(bob.address)).amount, OPENING - RESERVE);
});

test("a move cancels what timed out at a till, and counts an earlier move that it finishes (Z5204, Z5901)", async (t) => {
  const ledger = new Ledger();
  const wallet = await open(t, ledger);
  const submit = ledger.submit.bind(ledger);
  const refusing = t.mock.method(ledger, "submit", (it: Parameters<typeof submit>[0]) =>
    it.transfer.recipient === alice.address ? submit(it) : "invalid",
  );
  await assert.rejects(wallet.pay({ ...order(700), atTill: true }), { code: "pending" });
  await assert.rejects(wallet.moveAll(bob.address), { code: "pending" });
  refusing.mock.restore();
  const { amount, receipt } = await wallet.moveAll(bob.address);
  assert.deepEqual(
    [amount, receipt, amounts(ledger)],
    [OPENING - RESERVE, ledger.receipts[1], [1, Number(amount)]],
  );
});

/** Goes as far as the new phrase, and returns its key. */
async function prepare(page: Page, passphrase: string): Promise<Key> {
  await press(page, "My key was stolen");
  await page.getByLabel("New passphrase").fill(passphrase);
  await press(page, "Make the new wallet");
  await heading(page, "Your recovery phrase");
  return Key.fromPhrase((await page.getByRole("listitem").allTextContents()).join(" "));
}

async function leave(page: Page, passphrase: string): Promise<Key> {
  const key = await prepare(page, passphrase);
  await press(page, "I have written them down");
  return key;
}

const ALL = network.formatAmount(10_000n - RESERVE);

/** Checks that `page` asks for a passphrase, and that the second opens the wallet with the money. */
async function opensNewWallet(page: Page): Promise<void> {
  await heading(page, "Welcome back");
  await unlock(page, "second passphrase");
  await balance(page, ALL);
}

describe("after “My key was stolen”", { concurrency: 3 }, () => {
  test("a payment that had timed out is cancelled, and the money moves (Z5204)", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    await page.goto(`${url}/#${link(1)}&keys=KEYS`);
    await press(page, "I have no signal");
    await press(page, "Sign for 12.50");
    await page.getByRole("img").waitFor();
    await page.goBack();
    const next = await leave(page, "second passphrase");
    await page.getByRole("button", { name: "Open the new wallet" }).waitFor();
    assert.equal(ledger.rows(next.address)[0]!.balance, 10_000n - RESERVE);
    assert.equal(await page.getByText(/Your payment of 12.50.* was cancelled/).count(), 1);
  });

  test("Back opens the new wallet, and so does every other tab (Z5900)", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    const [open, locked] = [await page.context().newPage(), await page.context().newPage()];
    for (const tab of [open, locked]) await tab.goto(url);
    await unlock(open);
    await balance(open, "100.00");
    await leave(page, "second passphrase");
    await heading(page, "Your money has moved");
    await page.goBack();
    for (const tab of [page, open, locked]) await opensNewWallet(tab);
  });

  test("a tab that has not heard of it replaces no key (Z5205)", async (t) => {
    const { url, page } = await setUp(t);
    await createFunded(page, url);
    const deaf = await page.context().newPage();
    await deaf.addInitScript(`addEventListener("storage", (event) => event.stopImmediatePropagation())`);
    await deaf.goto(url);
    await unlock(deaf);
    await prepare(deaf, "third passphrase");
    await leave(page, "second passphrase");
    await heading(page, "Your money has moved");
    await press(deaf, "I have written them down");
    await opensNewWallet(deaf);
  });

  test("a second try says what the first has moved (Z5901)", async (t) => {
    const { ledger, url, page } = await setUp(t);
    await createFunded(page, url);
    const refusing = t.mock.method(ledger, "submit", () => "invalid");
    const next = await leave(page, "second passphrase");
    await heading(page, "Your money may not have moved");
    await look(page, "not-moved");
    refusing.mock.restore();
    await press(page, "Try again");
    await page.getByText("New address", { exact: true }).waitFor();
    assert.equal(
      await page.getByRole("definition").first().textContent(),
      network.formatMoney(10_000n - RESERVE),
    );
    assert.equal(ledger.transfers.at(-1)!.recipient, next.address);
  });
});

test("the browser wallet moves to a new key, and goes on after a move that was cut short", async (t) => {
  const { ledger, url, page } = await setUp(t);
  const old = await createFunded(page, url);
  const second = await leave(page, "second passphrase");
  await heading(page, "Your money has moved");
  await page.getByText(/The old key still works/).waitFor();
  await look(page, "moved");
  assert.equal(ledger.transfers.at(-1)!.recipient, second.address);
  await press(page, "Open the new wallet");
  await heading(page, "Welcome back");
  await unlock(page, "second passphrase");
  await balance(page, network.formatAmount(10_000n - RESERVE));

  await page.route("**/v1/**", (route) => route.abort());
  await leave(page, "third passphrase");
  await page.reload();
  await page.unroute("**/v1/**");
  ledger.submit(signed(bob, 0, old.address, "700"));
  await unlock(page, "third passphrase");
  await balance(page, network.formatAmount(10_700n - 2n * RESERVE));
});
