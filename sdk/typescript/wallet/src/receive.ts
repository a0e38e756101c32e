// The screens for being paid: any amount, or one that the owner asks for.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Decimal } from "../../src/bytes.ts";
import { formatLink, type Hex } from "../../src/index.ts";
import { issued, type Account } from "./account.ts";
import { amountField } from "./amount.ts";
import { qrCode } from "./code.ts";
import { button, card, facts, h, money, short, show, time, warning } from "./dom.ts";
import { shownRequest } from "./place.ts";

/** Its reference makes it an order, which every wallet pays once, and tells its money from any other. */
export interface Request {
  amount: Decimal;
  reference: Hex;
}

export function showAddress(account: Account, back: () => void, request?: Request): void {
  const { address } = account.wallet;
  const amount = request && BigInt(request.amount);
  const link = formatLink(account.network, { recipient: address, amount, reference: request?.reference });
  const copy = button(amount ? "Copy link" : "Copy address", "primary", async () => {
    await navigator.clipboard.writeText(amount ? link : address);
    copy.textContent = "Copied";
  });

  // Whoever shows this code is waiting to see the money come.
  const arrival = h("p", { role: "status" });
  const balance = h("span", {}, "…");
  account.isExpecting = () => arrival.isConnected;
  account.onChange = () => {
    if (account.balance) balance.textContent = account.network.formatMoney(account.balance.amount);
    const news = request ? judge(account, request) : latestArrival(account);
    // Writing the same words again would have them read aloud again.
    if (news.textContent !== arrival.textContent) Object.assign(arrival, news);
  };
  account.onChange();

  const leaving = show(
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
  if (request) shownRequest.keep(request, leaving);
}

/** Only verified receipts with the request's reference count, and never the balance, which any money moves. */
function judge({ activity, network }: Account, { amount, reference }: Request) {
  const arrived = activity
    .filter(({ state, transfer }) => state === "received" && transfer.reference === reference)
    .reduce((sum, { transfer }) => sum + BigInt(transfer.amount), 0n);
  if (arrived === 0n) return { className: "verdict", textContent: "Waiting for this request to be paid." };
  const [sum, lacking] = [network.formatMoney(arrived), BigInt(amount) - arrived];
  if (lacking > 0n)
    return {
      className: "note",
      textContent: `Only ${sum} has come. ${network.formatMoney(lacking)} is still due.`,
    };
  const excess = lacking < 0n ? ` That is ${network.formatMoney(-lacking)} too much.` : "";
  return { className: "verdict good", textContent: `✓ ${sum} has arrived.${excess}` };
}

/** A bare address cannot tell whose money is awaited, so this says who sent the latest and when, with no tick. */
function latestArrival({ activity, network }: Account) {
  const latest = activity.find(({ state }) => state === "received");
  if (!latest) return { className: "verdict", textContent: "" };
  const { amount, sender } = latest.transfer;
  const textContent = `Last received: ${network.formatMoney(amount)} from ${short(sender)}, ${time(issued(latest)!, "medium")}.`;
  return { className: "verdict", textContent };
}

function askAmount(account: Account, back: () => void): void {
  const [alert, typed] = [warning(), amountField(account.network)];
  const ask = () =>
    showAddress(account, back, { amount: `${typed.read()}`, reference: bytesToHex(randomBytes(16)) });
  show(
    card(
      "Ask for an amount",
      typed.label,
      alert,
      button("Make request", "primary", ask, alert),
      button("Back", "quiet", () => showAddress(account, back)),
    ),
  );
}
