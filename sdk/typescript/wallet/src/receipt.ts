// One payment, with its receipt if it has one.

import { NO_REFERENCE, referenceOf, transferId, upkeepOf } from "../../src/index.ts";
import { isSame } from "../../src/transfer.ts";
import { UNWANTED } from "../../src/wanted.ts";
import { issued, type Account, type Activity } from "./account.ts";
import { keysOfTill, showShortReceipt, showSignedCode } from "./counter.ts";
import { button, card, facts, h, money, saveReceipt, show, time, unhurried, warning } from "./dom.ts";
import { showHome } from "./home.ts";
import { hostOf, shopOf } from "./payees.ts";
import { refundedBy } from "./refunds.ts";

const FINAL = "This is final. The receipt proves it to anyone, even offline.";

export const STATES = {
  confirmed: { name: "Paid", meaning: FINAL },
  received: { name: "Received", meaning: FINAL },
  pending: {
    name: "Not confirmed yet",
    meaning: "It can still go through, so do not pay again. Keep this wallet open.",
  },
  unasked: {
    name: "Not confirmed yet",
    meaning:
      "It timed out, and this wallet will not send it again unless you ask. It can still go through, so cancel it before you pay another way.",
  },
  unwanted: {
    name: "No longer wanted",
    meaning:
      "This wallet will not send it again. It can still go through if it reached the network, so cancel it before you pay anything else.",
  },
  perhapsPaid: {
    name: "Not confirmed yet",
    meaning:
      "Do not pay again. This wallet will not send it again, and shows it as paid once the network does. If someone else paid the invoice, cancel it.",
  },
  handedOver: {
    name: "Shown to the till",
    meaning:
      "If the till said Paid, it is paid, and this wallet will show that once it is connected. If not, show the code again, or connect and cancel it before you pay another way.",
  },
  tooLate: { name: "Paid", meaning: `It was too late to cancel. ${FINAL}` },
  afterClosing: {
    name: "Sent, but the order had closed",
    meaning:
      "The money has gone, but may have bought nothing. Do not pay again. Ask the shop for your order or a refund, and show it this receipt.",
  },
  refunded: { name: "Refunded", meaning: "The order had closed, and the shop has sent the money back." },
  replaced: {
    name: "Paid by another payment",
    meaning:
      "This one did not go through, but a later payment from this account paid the same order. Do not pay again.",
  },
  doubted: {
    name: "Not known yet",
    meaning:
      "This one can never go through, but another payment from this account may pay the same order. Ask the recipient before you pay another way.",
  },
  cancelling: {
    name: "Cancelling",
    meaning:
      "This wallet will not send it again. A validator that holds it may still have it paid, so do not pay another way until this says Cancelled. Keep this wallet open.",
  },
  held: {
    name: "Held",
    meaning:
      "The account was renewed before the network had decided this payment. It may still go through, or never, so its money is held. You can spend the rest.",
  },
  cancelled: {
    name: "Cancelled",
    meaning: "The network has confirmed that this can never be paid. Nothing was paid.",
  },
  opening: {
    name: "Account renewed",
    meaning: "The account went on past payments that were stuck or lost. Nobody was paid.",
  },
  refund: {
    name: "Released",
    meaning: "This was held for a payment that can no longer be made. You can spend it again.",
  },
  beaten: {
    name: "Not paid",
    meaning: "Another copy of this wallet paid at the same moment, so this payment did not happen.",
  },
  shutOut: {
    name: "Not paid",
    meaning: "The account was renewed before this payment went through, so it never can. Nothing was paid.",
  },
  unproved: {
    name: "No receipt",
    meaning:
      "This is no longer pending, but the network has not shown its receipt. Ask the recipient before you pay again.",
  },
};

/** What to call `activity`, and what that means for the payer. */
export function describe(account: Account, activity: Activity): { name: string; meaning: string } {
  if (activity.state === "pending") {
    const { pause, transfer } = activity;
    if (pause !== "held" && account.isCancelling(transfer)) return STATES.cancelling;
    if (pause !== "unasked") return STATES[pause ?? "pending"];
    // A link's expiry says nothing of whether the till sent it in time.
    if (activity.isHandedOver && activity.unwanted === "expired") return STATES.handedOver;
    if (activity.unwanted === "paid") return STATES.perhapsPaid;
    if (activity.unwanted) return STATES.unwanted;
    if (account.isTrying(transfer)) return STATES.pending;
    return activity.isHandedOver ? STATES.handedOver : STATES.unasked;
  }
  if ("order" in activity && activity.order)
    return activity.order === "paid" ? STATES.replaced : STATES.doubted;
  const { sequence, amount } = activity.transfer;
  if (activity.state === "confirmed" && account.closings.of(activity.receipt)) {
    const isReturn = (it: Activity) => refundedBy(it, account.activity)?.sequence === sequence;
    const returned = account.activity
      .filter(isReturn)
      .reduce((sum, it) => sum + BigInt(it.transfer.amount), 0n);
    return returned >= BigInt(amount) ? STATES.refunded : STATES.afterClosing;
  }
  // Only another payment's receipt for its slot shows that there is another copy of the key.
  const hasItsSlot = (it: Activity) => it.state === "confirmed" && it.transfer.sequence === sequence;
  if (activity.state === "beaten" && !account.activity.some(hasItsSlot)) return STATES.shutOut;
  if (activity.state === "confirmed" && account.regretted.among([activity]).length > 0) return STATES.tooLate;
  const upkeep = upkeepOf(activity.transfer);
  return STATES[upkeep === "opening" || upkeep === "refund" ? upkeep : activity.state];
}

/** The way on from a payment. */
export interface Exit {
  label: string;
  go: () => void;
}

/** It follows the payment for as long as it is on show. `extra` is a further button, while its state lasts. */
export function showActivity(account: Account, activity: Activity, exit?: Exit, extra?: HTMLElement): void {
  const { network, payees, explorer } = account;
  const { transfer } = activity;
  const receipt = "receipt" in activity && activity.receipt;
  const when = issued(activity);
  const isIncoming = activity.state === "received";
  const other = isIncoming ? transfer.sender : transfer.recipient;
  const refunded = refundedBy(activity, account.activity);
  const order = isIncoming ? refunded : transfer;
  const shop = order && shopOf(payees.book, order);

  const name = h("input", { className: "optional", value: payees.book.names[other] ?? "", maxLength: 40 });
  name.oninput = () => payees.rename(other, name.value);
  const lookUp = { href: `${explorer}/#/payment/${transferId(transfer)}`, target: "_blank", rel: "noopener" };

  const state = describe(account, activity);
  const isOpen = activity.state === "pending" && activity.pause !== "held";
  const unwanted = activity.state === "pending" && activity.unwanted;
  const closed = activity.state === "confirmed" && account.closings.of(activity.receipt);
  const shopsWord = unwanted || closed;
  const waits = !unwanted && (state === STATES.unasked || state === STATES.handedOver);
  const hasCode = waits && (state === STATES.handedOver || !!keysOfTill(transfer.reference));
  const showCode = () =>
    showSignedCode(account, { ...transfer, amount: BigInt(transfer.amount) }, () => showHome(account));
  const alert = warning();
  const warn = () =>
    (alert.textContent = !isOpen ? "" : account.isFrozen ? account.trouble : account.obstacle);
  warn();
  const screen = card(
    state.name,
    state !== STATES.opening && h("p", { className: "amount" }, ...money(network, transfer.amount)),
    !!shopsWord && h("p", { className: "note" }, UNWANTED[shopsWord]),
    h("p", {}, state.meaning),
    facts({
      Shop: shop && h("strong", {}, hostOf(shop)),
      "Refund for": refunded && `Your payment of ${network.formatMoney(refunded.amount)}`,
      [isIncoming ? "From" : "To"]: h("code", {}, other),
      Reference:
        referenceOf(transfer) !== NO_REFERENCE && !upkeepOf(transfer) && h("code", {}, transfer.reference),
      Time: when !== undefined && time(when),
      "Signed by":
        receipt && `${receipt.certificate.votes.length} of ${network.genesis.validators.length} validators`,
    }),
    !shop &&
      !isOpen &&
      other !== account.wallet.address &&
      h("label", {}, "Your name for this address", name),
    alert,
    // These move whenever the payment does, and one may then be where the payer was aiming for another.
    hasCode && unhurried(button("Show the code to the till", "primary", showCode, alert)),
    waits &&
      unhurried(button("Keep trying", hasCode ? "" : "primary", () => account.keepTrying(transfer), alert)),
    isOpen &&
      state !== STATES.cancelling &&
      unhurried(button("Cancel this payment", "", () => account.cancel(transfer), alert)),
    extra,
    [STATES.confirmed, STATES.tooLate, STATES.afterClosing].includes(state) &&
      receipt &&
      button("Show to a till", "", () => showShortReceipt(account, receipt, () => showHome(account)), alert),
    isOpen
      ? button("Go to wallet", "quiet", () => showHome(account))
      : button(exit?.label ?? "Done", "primary", exit?.go ?? (() => showHome(account))),
    h(
      "div",
      { className: "row" },
      !isOpen && exit && exit.label !== "Done" && button("Go to wallet", "quiet", () => showHome(account)),
      receipt && button("Save receipt", "quiet", () => saveReceipt(receipt)),
      receipt && !exit && !!explorer && h("a", { className: "quiet", ...lookUp }, "See in explorer"),
    ),
  );
  if (receipt && !closed) screen.prepend(h("div", { className: "tick", ariaHidden: "true" }, "✓"));
  show(screen);

  if (activity.state !== "pending" && state !== STATES.doubted) account.unseen.delete(transfer);
  account.isExpecting = () => screen.isConnected && isOpen;
  account.onChange = () => {
    if (!screen.isConnected) return;
    if (!receipt) warn();
    const now = receipt ? activity : account.activity.find((it) => isSame(it.transfer, transfer));
    if (now && describe(account, now) !== state) showActivity(account, now, exit);
    else void account.askAfter(activity);
  };
  void account.askAfter(activity);
}
