// Chromium, as the demo's tests use it.

import assert from "node:assert/strict";
import { join } from "node:path";
import { chromium } from "playwright-core";

export const DESKTOP = { viewport: { width: 1100, height: 720 }, deviceScaleFactor: 2 };
export const PHONE = { viewport: { width: 360, height: 740 }, deviceScaleFactor: 2, isMobile: true };

export async function launch(t, args = []) {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args });
  t.after(() => browser.close());
  return browser;
}

/** Opens `url` in a new profile. Any script error, refused content or request to another host fails `t`. */
export async function visit(t, browser, device, url) {
  const context = await browser.newContext(device);
  const complaints = [];
  const isOurs = (request) => [new URL(url).hostname, ""].includes(new URL(request.url()).hostname);
  context.setDefaultTimeout(90_000);
  context.on("weberror", (error) => complaints.push(error.error().message));
  context.on("console", (line) => line.text().includes("Content Security") && complaints.push(line.text()));
  context.on("request", (request) => isOurs(request) || complaints.push(request.url()));
  t.after(() => assert.deepEqual(complaints, []));

  const page = await context.newPage();
  await page.goto(url);
  return page;
}

/** Checks that the page fits its screen, and keeps a picture if asked to. */
export async function look(page, name) {
  // A page's text can be found before its stylesheet has come.
  await page.waitForLoadState();
  assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= page.viewportSize().width);
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true, animations: "disabled" });
}
