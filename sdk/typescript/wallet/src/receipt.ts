// One payment, with its receipt if it has one.

import { NO_REFERENCE, type Receipt } from "../../src/index.ts";
import { issued, type Account, type Activity } from "./account.ts";
import { button, card, facts, h, show, time } from "./dom.ts";
import { showHome } from "./home.ts";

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

export function showActivity(account: Account, activity: Activity, done = () => showHome(account)): void {
  const { network } = account;
  const { sender, recipient, amount, reference } = activity.transfer;
  const [receipt, when] = ["receipt" in activity && activity.receipt, issued(activity)];
  const screen = card(
    STATES[activity.state].name,
    h("p", { className: "amount" }, network.formatAmount(amount)),
    h("p", {}, STATES[activity.state].meaning),
    facts({
      ...(activity.state === "received" ? { From: h("code", {}, sender) } : { To: h("code", {}, recipient) }),
      Reference: reference !== NO_REFERENCE && h("code", {}, reference),
      Time: when !== undefined && time(when),
      "Signed by":
        receipt && `${receipt.certificate.votes.length} of ${network.genesis.validators.length} validators`,
    }),
    button("Done", "primary", done),
    receipt && button("Save receipt", "quiet", () => save(receipt)),
  );
  if (receipt) screen.prepend(h("div", { className: "tick", ariaHidden: "true" }, "✓"));
  show(screen);
}

function save(receipt: Receipt): void {
  const { sender, sequence } = receipt.inclusion.transfer;
  const href = `data:application/json,${encodeURIComponent(JSON.stringify(receipt, null, 2))}`;
  h("a", { href, download: `receipt-${sender.slice(0, 12)}-${sequence}.json` }).click();
}
