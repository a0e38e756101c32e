// One payment, with its receipt if it has one.

import { NO_REFERENCE, transferId } from "../../src/index.ts";
import { issued, type Account, type Activity } from "./account.ts";
import { button, card, facts, h, money, saveReceipt, show, time } from "./dom.ts";
import { showHome } from "./home.ts";
import { hostOf, shopOf } from "./payees.ts";

const FINAL = "This is final. The receipt proves it to anyone, even offline.";

export const STATES = {
  confirmed: { name: "Paid", meaning: FINAL },
  received: { name: "Received", meaning: FINAL },
  pending: {
    name: "Pending",
    meaning:
      "This is not confirmed yet, but it can still go through, so do not pay again. Only this wallet is " +
      "sure to hold it: keep the wallet, which sends it again whenever it is open.",
  },
  beaten: {
    name: "Not paid",
    meaning: "Another copy of this wallet paid at the same moment, so this payment did not happen.",
  },
  unproved: {
    name: "No receipt",
    meaning:
      "This is no longer pending, but the network has not shown its receipt. Ask the recipient before you pay again.",
  },
};

/** The way on from a payment. */
export interface Exit {
  label: string;
  go: () => void;
}

export function showActivity(account: Account, activity: Activity, exit?: Exit): void {
  const { network, payees, explorer } = account;
  const { transfer } = activity;
  const receipt = "receipt" in activity && activity.receipt;
  const when = issued(activity);
  const isIncoming = activity.state === "received";
  const other = isIncoming ? transfer.sender : transfer.recipient;
  const shop = !isIncoming && shopOf(payees.book, transfer);

  const name = h("input", { className: "optional", value: payees.book.names[other] ?? "", maxLength: 40 });
  name.oninput = () => payees.rename(other, name.value);
  const lookUp = { href: `${explorer}/#/payment/${transferId(transfer)}`, target: "_blank", rel: "noopener" };

  const screen = card(
    STATES[activity.state].name,
    h("p", { className: "amount" }, ...money(network, transfer.amount)),
    h("p", {}, STATES[activity.state].meaning),
    facts({
      Shop: shop && h("strong", {}, hostOf(shop)),
      [isIncoming ? "From" : "To"]: h("code", {}, other),
      Reference: transfer.reference !== NO_REFERENCE && h("code", {}, transfer.reference),
      Time: when !== undefined && time(when),
      "Signed by":
        receipt && `${receipt.certificate.votes.length} of ${network.genesis.validators.length} validators`,
    }),
    !shop && h("label", {}, "Your name for this address", name),
    button(exit?.label ?? "Done", "primary", exit?.go ?? (() => showHome(account))),
    h(
      "div",
      { className: "row" },
      exit && exit.label !== "Done" && button("Go to wallet", "quiet", () => showHome(account)),
      receipt && button("Save receipt", "quiet", () => saveReceipt(receipt)),
      receipt && !exit && !!explorer && h("a", { className: "quiet", ...lookUp }, "See in explorer"),
    ),
  );
  if (receipt) screen.prepend(h("div", { className: "tick", ariaHidden: "true" }, "✓"));
  show(screen);
}
