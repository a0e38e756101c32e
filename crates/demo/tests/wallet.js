// The browser wallet, as a person uses it.

import { PHONE, visit } from "./browser.js";

export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
export const shows = (page, name) => page.getByRole("heading", { name, exact: true }).waitFor();

/** A new wallet that holds 100.00. */
export async function fundedWallet(t, browser, demo) {
  const phone = await visit(t, browser, PHONE, `${demo.shop}/wallet/`);
  await phone.getByLabel("Passphrase").fill("a cup of tea");
  for (const name of ["Create wallet", "I have written them down", "Get test funds"]) await press(phone, name);
  await phone.getByText("+100.00 TEST").waitFor();
  return phone;
}

/** Keeps every transfer from the network, until the function that it returns is called. A refusal spares the timeout. */
export async function loseTransfers(page) {
  const refusal = { status: 400, json: { code: "invalid", retry: false }, headers: { "access-control-allow-origin": "*" } };
  await page.route("**/v1/transfers", (route) => route.fulfill(refusal));
  return () => page.unroute("**/v1/transfers");
}
