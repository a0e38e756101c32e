// The screens for being paid: any amount, or one that the owner asks for.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { formatLink } from "../../src/index.ts";
import type { Account } from "./account.ts";
import { amountField } from "./amount.ts";
import { qrCode } from "./code.ts";
import { button, card, facts, h, money, show, warning } from "./dom.ts";

export function showAddress(account: Account, back: () => void, amount?: bigint): void {
  const { address } = account.wallet;
  // The reference makes a request an order, which every wallet pays once.
  const reference = amount ? bytesToHex(randomBytes(16)) : undefined;
  const link = formatLink(account.network, { recipient: address, amount, reference });
  const copy = button(amount ? "Copy link" : "Copy address", "primary", async () => {
    await navigator.clipboard.writeText(amount ? link : address);
    copy.textContent = "Copied";
  });

  // Whoever shows this code is waiting to see the money come.
  const arrival = h("p", { className: "verdict good", role: "status" });
  const balance = h("span", {}, "…");
  let before = account.balance?.credited;
  account.isExpecting = () => arrival.isConnected;
  account.onChange = () => {
    if (!account.balance) return;
    // The first read may count an arrival already, so the balance is on show too.
    balance.textContent = account.network.formatMoney(account.balance.amount);
    before ??= account.balance.credited;
    const arrived = account.balance.credited - before;
    if (arrived > 0n) arrival.textContent = `✓ ${account.network.formatMoney(arrived)} has arrived.`;
  };
  account.onChange();

  show(
    card(
      "Receive",
      !!amount && h("p", { className: "amount" }, ...money(account.network, amount)),
      arrival,
      qrCode(link, `Your ${amount ? "request" : "address"} as a QR code`),
      h("code", { id: "address" }, amount && !isSecureContext ? link : address),
      facts({ "Your balance": balance }),
      // Browsers offer the clipboard only to secure pages.
      isSecureContext && copy,
      !amount && button("Ask for an amount", "", () => askAmount(account, back)),
      button("Back", "quiet", back),
    ),
  );
}

function askAmount(account: Account, back: () => void): void {
  const [alert, typed] = [warning(), amountField(account.network)];
  show(
    card(
      "Ask for an amount",
      typed.label,
      alert,
      button("Make request", "primary", () => showAddress(account, back, typed.read()), alert),
      button("Back", "quiet", () => showAddress(account, back)),
    ),
  );
}
