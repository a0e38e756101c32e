// The browser wallet over a fake ledger. With SCREENSHOTS set to a folder, each screen is saved there.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import { Client, formatLink, Key, signTransfer, Wallet } from "../../src/index.ts";
import { fileStore } from "../../src/node.ts";
import { gateway, indexer, Ledger, type Twist } from "./fake.ts";
import { reference, scratch } from "./harness.ts";
import { balance, create, openWallet, press } from "./page.ts";
import { alice, carol, network } from "./vectors.ts";

export const link = (order: number, more = {}) =>
  formatLink(network, {
    recipient: carol.address,
    amount: 1250n,
    reference: reference(order),
    label: "Jasmine tea <b>",
    ...more,
  });

export async function setUp(t: TestContext, twist?: Twist, hasIndexer = false) {
  const ledger = new Ledger();
  const gateways = [await gateway(t, ledger, twist)];
  const faucet = new Wallet(new Client(network, gateways), alice, fileStore(scratch(t)));
  const indexers = hasIndexer ? [await indexer(t, ledger)] : [];
  const { url, profile } = await openWallet(t, network.genesis, gateways, faucet, 10_000n, indexers);
  return { ledger, url, profile, page: await (await profile()).newPage() };
}

/** Makes a wallet that holds 100.00, and returns its key. */
export async function createFunded(page: Page, url: string): Promise<Key> {
  await page.goto(url);
  const phrase = await create(page);
  await press(page, "Get test funds");
  await balance(page, "100.00");
  return Key.fromPhrase(phrase);
}

/** What another wallet with `key` signs. */
export function elsewhere(key: Key, amount: string) {
  const transfer = { sender: key.address, sequence: 0, recipient: carol.address, amount };
  return signTransfer(network, key, { ...transfer, reference: reference(99) });
}

/** Checks that the screen fits a desktop and a phone. */
export async function look(page: Page, name: string): Promise<void> {
  for (const width of [1280, 375]) {
    await page.setViewportSize({ width, height: 720 });
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), width, name);
    if (process.env.SCREENSHOTS)
      await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}-${width}.png` });
  }
}
