// The built wallet, served with a faucet, in real Chromium.

import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import type { Genesis, Wallet } from "../../src/index.ts";
import { serve } from "./harness.ts";

export const TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".json": "application/json",
  ".svg": "image/svg+xml",
};
export const PASSPHRASE = "correct horse";

export async function launch(t: TestContext, args: string[] = []) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    args,
  });
  t.after(() => browser.close());
  return browser;
}

export async function openWallet(
  t: TestContext,
  genesis: Genesis,
  gateways: string[],
  faucet: Wallet,
  gift: bigint,
  indexers: string[] = [],
) {
  const url = await serve(t, async (request, response) => {
    if (request.url === "/config.json")
      return response.end(JSON.stringify({ genesis, gateways, indexers, faucet: "faucet" }));
    if (request.url === "/faucet") {
      const { address } = (await json(request)) as { address: string };
      return response.end(JSON.stringify(await faucet.pay({ recipient: address, amount: gift })));
    }
    const { pathname } = new URL(request.url!, "http://wallet");
    const file = pathname === "/" ? "/index.html" : pathname;
    const body = await readFile(new URL(`../../wallet/dist${file}`, import.meta.url));
    return response.setHeader("content-type", TYPES[extname(file)]!).end(body);
  });
  const browser = await launch(t);
  /** A browser profile of its own, which shares no storage with another. */
  const profile = async () => {
    const context = await browser.newContext({ viewport: { width: 375, height: 720 } });
    context.setDefaultTimeout(90_000);
    return context;
  };
  return { url, profile };
}

export const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
export const heading = (page: Page, name: string) =>
  page.getByRole("heading", { name, exact: true }).waitFor();
export const alerted = (page: Page, hasText: RegExp) => page.getByRole("alert").filter({ hasText }).waitFor();
export const balance = (page: Page, amount: string) =>
  page
    .locator("#balance")
    .filter({ hasText: new RegExp(`^${amount.replace(".", "\\.")}( \\w+)?$`) })
    .waitFor();

/** Makes a wallet, and returns its recovery phrase. */
export async function create(page: Page): Promise<string> {
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await press(page, "Create wallet");
  await heading(page, "Your recovery phrase");
  const words = await page.getByRole("listitem").allTextContents();
  await press(page, "I have written them down");
  return words.join(" ");
}

export async function unlock(page: Page, passphrase = PASSPHRASE): Promise<void> {
  await page.getByLabel("Passphrase").fill(passphrase);
  await page.keyboard.press("Enter");
}
