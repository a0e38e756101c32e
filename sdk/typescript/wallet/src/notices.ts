// What the payer must know before paying anything else: payments that are open, or ended unseen, and money that is held.

import { upkeepOf, type Hold, type Transfer } from "../../src/index.ts";
import type { Account, Activity } from "./account.ts";
import { button, h, short } from "./dom.ts";
import { hostOf, shopOf } from "./payees.ts";
import { describe, STATES } from "./receipt.ts";

/** The shop that signed the order, the owner's name for the address, or else its ends. */
export function payeeOf({ payees: { book } }: Account, transfer: Transfer): string {
  const shop = shopOf(book, transfer);
  return shop ? hostOf(shop) : book.names[transfer.recipient] || short(transfer.recipient);
}

export function news(account: Account, activity: Activity): string {
  const { transfer } = activity;
  const payment = `Your payment of ${account.network.formatMoney(transfer.amount)} to ${payeeOf(account, transfer)}`;
  const state = describe(account, activity);
  if (state === STATES.tooLate) return `${payment} went through. It was too late to cancel.`;
  if (state === STATES.afterClosing)
    return `${payment} went through, but the order had closed. Ask the shop for your order or a refund.`;
  if (state === STATES.refunded) return `${payment} came too late, and was refunded.`;
  if (state === STATES.replaced) return `${payment} was made by another payment from this account.`;
  if (state === STATES.doubted) return `${payment} may have been made by another payment from this account.`;
  if (activity.state === "confirmed") return `${payment} went through.`;
  if (activity.state === "cancelled") return `${payment} was cancelled. Nothing was paid.`;
  if (activity.state === "beaten") return `${payment} was not paid.`;
  if (activity.state !== "pending") return `${payment} is no longer pending, but has no receipt.`;
  if (state === STATES.cancelling) return `${payment} is being cancelled.`;
  if (state === STATES.perhapsPaid) return `${payment} is not confirmed, and its invoice is paid.`;
  if (state === STATES.unwanted) return `${payment} is no longer wanted. Cancel it.`;
  if (state === STATES.handedOver) return `${payment} was shown to the till. If that said Paid, it is paid.`;
  return state === STATES.unasked
    ? `${payment} timed out. Send it again, or cancel it.`
    : `${payment} is not confirmed yet.`;
}

function holding(account: Account, { amount, claims }: Hold): string {
  const { network } = account;
  const payments = claims.filter((it) => !upkeepOf(it));
  const named = payments
    .slice(0, 3)
    .map((it) => `${network.formatMoney(it.amount)} to ${payeeOf(account, it)}`);
  if (payments.length > named.length) named.push(`${payments.length - named.length} more`);
  const why =
    named.length > 0
      ? `for a payment that may still go through: ${named.join(", or ")}`
      : "from before the account was renewed";
  return `${network.formatMoney(amount)} is held ${why}. You can spend the rest.`;
}

/** `draw` brings it up to date. Beside an offer to pay `payee`, it leaves out holds, and what went through to others. */
export function notices(account: Account, open: (activity: Activity) => void, payee?: string) {
  const element = h("div", { className: "notices", role: "status" });
  const hasEnded = (it: Activity) => it.state !== "pending" && describe(account, it) !== STATES.doubted;
  const dismiss = ({ transfer }: Activity) => {
    account.dismissed.add(transfer);
    draw();
  };
  let drawn = "";
  const draw = () => {
    const isHeld = (it: Activity) => it.state === "pending" && it.pause === "held";
    const dismissed = account.dismissed.among(account.activity).filter(hasEnded);
    const payments = account.unseen
      .among(account.activity)
      .filter((it) => !isHeld(it) && !dismissed.includes(it))
      .filter((it) => !payee || it.state !== "confirmed" || it.transfer.recipient === payee);
    const texts = [
      ...payments.map((it) => news(account, it)),
      ...(payee ? [] : account.holds).map((it) => holding(account, it)),
    ];
    // Redrawing would take the focus away, and have it read aloud again.
    if (texts.join() === drawn) return;
    drawn = texts.join();
    element.replaceChildren(
      ...texts.flatMap<HTMLElement>((text, at) => {
        const payment = payments[at];
        if (!payment) return h("p", { className: "note" }, text);
        const note = button(text, "note", () => open(payment));
        return hasEnded(payment) ? [note, button("Dismiss", "quiet", () => dismiss(payment))] : note;
      }),
    );
  };
  return { element, draw };
}
