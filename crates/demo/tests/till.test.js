// Paying at a till: the checkout is on one screen, and a phone's camera looks at it.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { DESKTOP, launch, look, visit } from "./browser.js";
import { startDemo } from "./demo.js";
import { fundedWallet } from "./wallet.js";

/** Only the test's Chromium knows that this is the machine itself. Its pages treat it as any address on a LAN. */
const LAN = "198.51.100.7";

/** What a hand-held camera makes of the till's screen: askew, soft, washed out, and compressed. */
async function photograph(browser, till, degrees = 7) {
  const code = await till.getByRole("img", { name: "QR code" }).screenshot();
  const camera = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  await camera.setContent(`
    <body style="margin: 0; height: 720px; display: grid; place-items: center; background: linear-gradient(#987, #345)">
      <img src="data:image/png;base64,${code.toString("base64")}" style="width: 480px; border: 30px solid white;
        transform: perspective(1400px) rotateY(12deg) rotate(${degrees}deg); filter: blur(0.8px) contrast(0.6)">`);
  return camera.screenshot({ type: "jpeg", quality: 60 });
}

async function order(t, browser, demo) {
  const till = await visit(t, browser, DESKTOP, demo.shop);
  await till.getByRole("button", { name: "Buy for 12.50" }).click();
  await till.getByRole("heading", { name: "Waiting for your payment" }).waitFor();
  await look(till, "till-checkout");
  return till;
}

async function payAndReturn(phone, till, demo) {
  const { host } = new URL(demo.shop);
  await phone.getByRole("heading", { name: host }).waitFor();
  await look(phone, "till-review");
  await phone.getByRole("button", { name: "Pay 12.50 TEST" }).click();
  await till.getByRole("heading", { name: "Paid", exact: true }).waitFor();
  await phone.getByRole("button", { name: `Return to ${host}` }).click();
  await phone.getByText("The shop has verified your receipt").waitFor();
  assert.equal(phone.url(), till.url());
}

test("the wallet pays from a camera's picture of the QR code, and the dashboard refunds it", { timeout: 600_000 }, async (t) => {
  const demo = await startDemo(t);
  // Chromium opens this file when a page starts the camera.
  const video = join(demo.folder, "camera.mjpeg");
  const fakeCamera = ["--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream"];
  const browser = await launch(t, [...fakeCamera, `--use-file-for-fake-video-capture=${video}`]);
  const till = await order(t, browser, demo);
  const film = (...frames) => writeFileSync(video, Buffer.concat(frames));
  const phone = await fundedWallet(t, browser, demo);
  await look(phone, "till-home");

  // With no code in sight it keeps looking, and leaving the screen lets go of the camera.
  film(await till.screenshot({ type: "jpeg", scale: "css", clip: { x: 0, y: 0, width: 480, height: 480 } }));
  await phone.getByRole("button", { name: "Scan to pay" }).click();
  await phone.waitForFunction(() => document.querySelector("video").currentTime > 0);
  await look(phone, "till-scan");
  const stream = await phone.evaluateHandle(() => document.querySelector("video").srcObject);
  await phone.getByRole("button", { name: "Back" }).click();
  await phone.waitForFunction((stream) => !stream.active, stream);

  film(await photograph(browser, till, 7), await photograph(browser, till, -4));
  await phone.getByRole("button", { name: "Scan to pay" }).click();
  await payAndReturn(phone, till, demo);

  const office = await visit(t, browser, DESKTOP, `${demo.shop}/dashboard/`);
  await office.getByLabel("API key").fill(demo.api_key);
  await office.getByRole("button", { name: "Log in" }).click();
  await office.getByRole("link", { name: "Invoices", exact: true }).click();
  await office.getByRole("searchbox").fill(till.url().split("/").pop());
  await Promise.all([office.waitForURL(/q=/), office.getByRole("button", { name: "Search" }).click()]);
  await office.getByRole("link", { name: "Harbor Oolong" }).click();
  await office.locator("summary", { hasText: "Refund" }).click();
  await office.getByRole("button", { name: "Send refund" }).click();
  await office.locator(".badge", { hasText: "Confirmed" }).waitFor();
  await till.reload();
  await till.getByText("Refunded").waitFor();
  await phone.goto(`${demo.shop}/wallet/`);
  await phone.getByLabel("Passphrase").fill("a cup of tea");
  await phone.keyboard.press("Enter");
  await phone.getByText(`Refund from ${new URL(demo.shop).host}`).waitFor();
  await look(phone, "wallet-refund");
});

test("with --phone, a phone on the same network pays, though it has no HTTPS", { timeout: 600_000 }, async (t) => {
  const demo = await startDemo(t, { options: [`--phone=${LAN}`] });
  const browser = await launch(t, [`--host-resolver-rules=MAP ${LAN} 127.0.0.2`, "--no-proxy-server"]);
  const till = await order(t, browser, demo);
  await till.getByText("Scan with your phone's camera").waitFor();

  const phone = await fundedWallet(t, browser, demo);
  assert.equal(await phone.evaluate(() => isSecureContext), false);
  await phone.getByRole("button", { name: "Scan to pay" }).click();
  await phone.getByText("Take a photo instead").waitFor();
  const photo = { name: "till.jpg", mimeType: "image/jpeg", buffer: await photograph(browser, till) };
  await phone.locator("input[type=file]").setInputFiles(photo);
  await payAndReturn(phone, till, demo);
});

test("a wallet does not pay an invoice that another has paid meanwhile", async (t) => {
  const demo = await startDemo(t);
  const browser = await launch(t);
  const [till, phone] = await Promise.all([order(t, browser, demo), fundedWallet(t, browser, demo)]);
  const link = await till.locator("[data-copy]").getAttribute("data-copy");
  await phone.goto(`${demo.shop}/wallet/#${link}`);
  await phone.getByRole("heading", { name: "Check this payment" }).waitFor();

  demo.lantern("pay", link, "--wallet", "localnet/wallets/alice");
  await till.getByRole("heading", { name: "Paid", exact: true }).waitFor();
  await phone.getByRole("button", { name: "Pay 12.50 TEST" }).click();
  await phone.getByText("This invoice has already been paid").waitFor();
  await phone.getByRole("button", { name: "Go to wallet" }).click();
  assert.deepEqual(await phone.locator(".sum").allTextContents(), ["+100.00 TEST"]);
});
