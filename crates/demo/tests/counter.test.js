// A counter with poor signal: a till and a phone look at each other's screens, and one of them has no connection.

import assert from "node:assert/strict";
import { test } from "node:test";
import jsQR from "jsqr";
import { PNG } from "pngjs";
import { launch, look, PHONE, visit } from "./browser.js";
import { startDemo } from "./demo.js";
import { fundedWallet, loseTransfers, press, shows } from "./wallet.js";

const photograph = (page) => page.getByRole("img", { name: "QR code" }).screenshot();
const usePhoto = (page, buffer) =>
  page.locator("input[type=file]").setInputFiles({ name: "code.png", mimeType: "image/png", buffer });

function textOf(photo) {
  const { data, width, height } = PNG.sync.read(photo);
  return jsQR(new Uint8ClampedArray(data), width, height).data;
}

/** On a busy machine, another code may stand in for it at first. */
async function shortReceipt(phone) {
  await press(phone, "Show to a till");
  await phone.getByText("even to a till with no connection").waitFor();
  return photograph(phone);
}

/** Begins a sale, and has the phone scan its link. */
async function charge(till, phone, amount) {
  await till.getByLabel("Amount").fill(amount);
  await press(till, "Charge");
  await look(till, "counter-sale");
  await press(phone, "Scan to pay");
  await usePhoto(phone, await photograph(till));
}

async function scan(till, photo) {
  await press(till, "Scan the customer's code");
  await usePhoto(till, photo);
}

async function type(till, code) {
  await press(till, "Scan the customer's code");
  await till.getByLabel("hand scanner").fill(code);
  await till.keyboard.press("Enter");
}

async function refuses(till, reason) {
  await shows(till, "Not accepted");
  assert.match(await till.getByRole("alert").textContent(), reason);
  await look(till, "counter-refused");
  await press(till, "Back to the sale");
}

/** The same code, with one bit changed in the byte `at`. */
function altered(code, at) {
  const bytes = Buffer.from(code.slice(5), "base64url");
  bytes[at] ^= 1;
  return code.slice(0, 5) + bytes.toString("base64url");
}

test("a sale needs a connection on one side only", { timeout: 600_000 }, async (t) => {
  const demo = await startDemo(t);
  const browser = await launch(t);
  const { address } = demo.lantern("address", "--wallet", "localnet/wallets/bob");
  const balance = () => Number(demo.lantern("balance", address).balance);
  const till = await visit(t, browser, PHONE, `${demo.shop}/wallet/till.html#${address}`);
  const phone = await fundedWallet(t, browser, demo);
  await till.getByText("Ready to sell offline").waitFor();
  await look(till, "counter-ready");
  const before = balance();

  await t.test("a till with none accepts a scanned receipt, but not an altered or reused one", async () => {
    await till.evaluate(async () => void (await navigator.serviceWorker.ready));
    await till.context().setOffline(true);
    await charge(till, phone, "4.50");
    await press(phone, "Pay 4.50 TEST");
    const receipt = await shortReceipt(phone);
    await look(phone, "counter-receipt");
    await press(phone, "Done");

    await till.reload();
    const [amount, signature] = [80, 140];
    for (const at of [amount, signature]) {
      await type(till, altered(textOf(receipt), at));
      await refuses(till, /altered/);
    }
    await scan(till, receipt);
    await shows(till, "Paid");
    await look(till, "counter-paid");

    await press(till, "New sale");
    await till.getByLabel("Amount").fill("4.50");
    await press(till, "Charge");
    await till.reload();
    await scan(till, receipt);
    await refuses(till, /used already/);
    await press(till, "Give up this sale");
  });

  await t.test("a till sends what a phone with none has signed", async () => {
    await till.context().setOffline(false);
    await phone.getByText("95.50").waitFor();
    await phone.context().setOffline(true);
    await charge(till, phone, "2.00");
    await press(phone, "I have no signal");
    await press(phone, "Sign for 2.00 TEST");
    const signed = await photograph(phone);
    await type(till, altered(textOf(signed), 32));
    await refuses(till, /signature is wrong/);
    await scan(till, signed);
    await shows(till, "Paid");

    await phone.context().setOffline(false);
    await press(phone, "Done");
    await phone.getByText("93.50").waitFor();
  });
  assert.equal(balance(), before + 450 + 200);

  const newCounter = async (t) => [
    await visit(t, browser, PHONE, `${demo.shop}/wallet/till.html#${address}`),
    await fundedWallet(t, browser, demo),
  ];

  await t.test("a till reads a comma as the wallet does (T9)", async (t) => {
    const [till, phone] = await newCounter(t);
    await charge(till, phone, "4,50");
    await press(phone, "Pay 4.50 TEST");
    await shows(phone, "Paid");

    // It takes one payment for a sale, so the wallet offers no second (T10).
    await phone.goto(`${demo.shop}/wallet/#${textOf(await photograph(till))}`);
    await shows(phone, "You have paid this before");
    assert.equal(await phone.getByRole("button", { name: "Pay another" }).count(), 0);
  });

  await t.test("a till goes back to a sale that was paid and given up, once (T4)", async (t) => {
    const [till, phone] = await newCounter(t);
    await charge(till, phone, "4.50");
    await press(phone, "Pay 4.50 TEST");
    const receipt = textOf(await shortReceipt(phone));
    const chargeAnew = async (leave) => {
      await press(till, leave);
      await till.getByLabel("Amount").fill("9");
      await press(till, "Charge");
      await till.reload();
      await type(till, receipt);
    };
    await chargeAnew("Give up this sale");
    await press(till, "Go back to the sale of 4.50 TEST");
    await shows(till, "Paid");
    assert.equal(await till.locator(".amount").textContent(), "4.50 TEST");
    await chargeAnew("New sale");
    await refuses(till, /used already/);
  });

  await t.test("a phone with no signal says that it showed its code, and shows it again (T5, T6)", async (t) => {
    const [till, phone] = await newCounter(t);
    await phone.context().setOffline(true);
    await charge(till, phone, "2.00");
    for (const name of ["I have no signal", "Sign for 2.00 TEST"]) await press(phone, name);
    const code = textOf(await photograph(phone));
    await press(phone, "Done");
    await phone.getByRole("button", { name: "was shown to the till" }).click();
    await look(phone, "counter-shown");
    await press(phone, "Show the code to the till");
    assert.equal(textOf(await photograph(phone)), code);
  });

  await t.test("a till sends a payment that was lost on its way, and it is then too late to cancel (T6, T8)", async (t) => {
    const [till, phone] = await newCounter(t);
    const restore = await loseTransfers(phone);
    await charge(till, phone, "2.00");
    for (const name of ["Pay 2.00 TEST", "Show the code to the till"]) await press(phone, name);
    const code = textOf(await photograph(phone));
    await phone.context().setOffline(true);
    await restore();
    await press(phone, "Done");
    await phone.getByRole("button", { name: "was shown to the till" }).click();
    const next = await phone.getByRole("button", { name: "Cancel this payment", disabled: false }).evaluate((button) => {
      button.click();
      return document.querySelector("main h1").textContent;
    });
    assert.equal(next, "Cancelling");

    await type(till, code);
    await shows(till, "Paid");
    await phone.context().setOffline(false);
    await phone.getByText("It was too late to cancel").waitFor();
  });

  await t.test("a phone that has paid, and then loses its signal, still has a code for the till (Z3406)", async (t) => {
    const [till, phone] = await newCounter(t);
    const before = balance();
    await charge(till, phone, "2.00");
    await press(phone, "Pay 2.00 TEST");
    await shows(phone, "Paid");
    await phone.context().setOffline(true);
    await press(phone, "Show to a till");
    await phone.getByText("The till needs a connection").waitFor();
    await look(phone, "counter-paid-offline");
    await type(till, textOf(await photograph(phone)));
    await shows(till, "Paid");
    assert.equal(balance(), before + 200);

    await phone.context().setOffline(false);
    await press(phone, "Done");
    await phone.getByRole("button", { name: /−2\.00/ }).click();
    await shortReceipt(phone);
  });

  await t.test("each tab keeps its sale, a second payer is told so, and a reload hands nothing over (Z3409, Z3410)", async (t) => {
    const [till, phone] = await newCounter(t);
    const [other, friend] = [await till.context().newPage(), await fundedWallet(t, browser, demo)];
    await other.goto(till.url());
    await other.getByLabel("Amount").fill("9");
    await charge(till, phone, "4.50");
    await friend.goto(`${demo.shop}/wallet/#${textOf(await photograph(till))}`);
    const codes = [];
    for (const payer of [phone, friend]) {
      await press(payer, "Pay 4.50 TEST");
      codes.push(textOf(await shortReceipt(payer)));
    }
    await press(other, "Charge");
    await shows(other, "Scan to pay");
    await till.reload();
    assert.equal(await till.locator(".amount").textContent(), "4.50 TEST");
    await type(till, codes[0]);
    await till.getByText("Hand the goods over").waitFor();

    await till.reload();
    await till.getByText(/accepted it on .*\d:\d\d/).waitFor();
    assert.equal(await till.getByText("Hand the goods over").count(), 0);
    await look(till, "counter-reloaded");
    await other.reload();
    await type(other, codes[1]);
    await refuses(other, /paid twice.*refund 4\.50 TEST to lp1/);
    assert.equal(await other.locator(".amount").textContent(), "9.00 TEST");
  });

  // This comes last, since it leaves a validator dead.
  await t.test("a till with no connection learns a key that it lacks from the phone (Z3406)", async (t) => {
    const till = await visit(t, browser, PHONE, `${demo.shop}/wallet/till.html`);
    await till.context().route("**/v1/short-keys", async (route) => {
      const response = await route.fetch();
      const keys = (await response.json()).keys.filter(({ signer }) => signer !== 3);
      await route.fulfill({ response, json: { keys } });
    });
    await till.goto(`${till.url()}#${address}`);
    await till.getByText("the keys of 3 of 4").waitFor();
    await till.context().setOffline(true);
    const phone = await fundedWallet(t, browser, demo);
    process.kill(demo.pids[0], "SIGKILL");

    await charge(till, phone, "2.00");
    for (const name of ["Pay 2.00 TEST", "Show to a till", "The till has no connection"]) await press(phone, name);
    await phone.getByText("even to a till with no connection").waitFor();
    await look(phone, "counter-keys");
    const photo = await photograph(phone);
    const [receipt, keys] = textOf(photo).split(" ");
    await type(till, receipt);
    await refuses(till, /key that this till has not saved/);
    await type(till, `${receipt} ${altered(keys, 200)}`);
    await refuses(till, /does not verify/);
    await scan(till, photo);
    await shows(till, "Paid");
  });
});
