// Paying: whom, then how much. Nothing is signed until the payer has seen both.

import {
  checkRecipient,
  hasCode,
  hasExpired,
  LanternError,
  NO_REFERENCE,
  parseLink,
} from "../../src/index.ts";
import type { Link, Payment, Sent, Transfer } from "../../src/index.ts";
import type { Account } from "./account.ts";
import { button, card, explain, facts, h, show, time, warning } from "./dom.ts";
import { showHome } from "./home.ts";
import { showActivity } from "./receipt.ts";

/** A label is cut to this many characters, so that it cannot push the address off the screen. */
const MAX_LABEL = 80;

export function askWhom(account: Account): void {
  const [alert, input] = [
    warning(),
    h("input", {
      autocomplete: "off",
      autocapitalize: "off",
      spellcheck: false,
      placeholder: "lantern:… or lp1…",
    }),
  ];
  show(
    card(
      "Pay",
      h("label", {}, "Payment link or address", input),
      alert,
      button("Continue", "primary", () => review(account, input.value), alert),
      button("Back", "quiet", () => showHome(account)),
    ),
  );
}

/** Opens a link that came in the page's address. */
export async function openLink(account: Account, input: string): Promise<void> {
  try {
    await review(account, input);
  } catch (error) {
    const alert = warning();
    alert.textContent = explain(error);
    show(
      card(
        "This cannot be paid",
        alert,
        button("Go to wallet", "primary", () => showHome(account)),
      ),
    );
  }
}

async function review(account: Account, input: string): Promise<void> {
  // A link may come on its own, escaped, or at the end of a wallet's address.
  const bare = input.trim().replace(/^https?:[^#]*#/i, "");
  const link = parseLink(account.network, /^lantern%3a/i.test(bare) ? decodeURIComponent(bare) : bare);
  checkRecipient(account.wallet.address, link.recipient);

  const history = await account.wallet.history(Infinity);
  const earlier = history.filter(({ state, transfer }) => state !== "beaten" && paysFor(link, transfer));
  const unfinished = earlier.find(({ state }) => state !== "confirmed");
  if (unfinished) return showActivity(account, unfinished);
  if (earlier.length > 0) return offerRepeat(account, link, earlier);

  if (hasExpired(link)) throw new LanternError("expired");
  offerPayment(account, link);
}

/**
 * The link for the second half of an order is the same as a link for the first half, opened again. Only the
 * shop knows which this is, so the wallet says what it has paid, and lets the payer choose.
 */
function offerRepeat(account: Account, link: Link, earlier: Sent[]): void {
  const amount = account.network.formatAmount(link.amount!);
  const times = earlier.length === 1 ? "once" : `${earlier.length} times`;
  const alert = warning();
  const payAgain = () => pay(account, { ...link, amount: link.amount!, again: true });
  show(
    card(
      "You have paid this before",
      h("p", {}, `This wallet has paid ${amount} to this address, with this reference, ${times}.`),
      facts({ To: h("code", {}, link.recipient), Reference: h("code", {}, link.reference) }),
      h("p", {}, `Pay again only if the shop shows that another ${amount} is still due.`),
      alert,
      button("See the receipt", "primary", () => showActivity(account, earlier[0]!)),
      !hasExpired(link) && button(`Pay another ${amount}`, "", payAgain, alert),
      button("Cancel", "quiet", () => showHome(account)),
    ),
  );
}

/** Nobody signs a link, so its label must not look like something that the wallet has checked. */
function describeLabel(label: string): HTMLElement {
  const letters = [...label.replace(/[\p{Cc}\p{Cf}]/gu, "")];
  const shown = letters.slice(0, MAX_LABEL).join("") + (letters.length > MAX_LABEL ? "…" : "");
  const caution = "”. Anyone can write any name in a link. The money goes to the address above.";
  return h("p", { className: "note" }, "Not checked: the link calls itself “", h("bdi", {}, shown), caution);
}

function offerPayment(account: Account, link: Link): void {
  const { network } = account;
  const doubt = h("p", { className: "note" });
  const [alert, balance] = [warning(), h("span")];
  const typed = h("input", {
    inputMode: "decimal",
    autocomplete: "off",
    placeholder: network.formatAmount(0n),
  });
  // Someone who asks for funds and pays at once means the payment to come second.
  let funding: Promise<void> | undefined;
  const funds = button("Get test funds", "", () => (funding = account.getTestFunds()), alert);
  const confirm = async () => {
    const amount = link.amount ?? network.parseAmount(typed.value);
    await Promise.allSettled([funding]);
    // A link with no amount, such as an exchange's deposit link, is meant to be paid many times.
    await pay(account, { ...link, amount, again: link.amount === undefined });
  };
  account.onChange = () => {
    const held = account.balance?.amount;
    balance.textContent = held === undefined ? "…" : network.formatAmount(held);
    funds.hidden = !account.faucet || (held !== undefined && held >= (link.amount ?? 1n));
    const mayBeRepeat = link.reference !== undefined && account.unlisted.sent >= (link.amount ?? 1n);
    doubt.textContent = mayBeRepeat
      ? "This wallet lacks some of the account's past payments, so it cannot tell whether you have paid this before."
      : "";
  };
  account.onChange();
  show(
    card(
      "Check this payment",
      link.amount
        ? h("p", { className: "amount" }, network.formatAmount(link.amount))
        : h("label", {}, "Amount", typed),
      facts({
        To: h("code", {}, link.recipient),
        Reference: link.reference && h("code", {}, link.reference),
        "Pay by": link.expires !== undefined && time(link.expires * 1000),
        "Your balance": balance,
      }),
      link.label !== undefined && describeLabel(link.label),
      doubt,
      alert,
      funds,
      button(link.amount ? `Pay ${network.formatAmount(link.amount)}` : "Pay now", "primary", confirm, alert),
      button("Cancel", "quiet", () => showHome(account)),
    ),
  );
}

function paysFor(link: Link, { recipient, amount, reference }: Transfer) {
  return (
    reference !== NO_REFERENCE &&
    reference === link.reference &&
    recipient === link.recipient &&
    amount === `${link.amount}`
  );
}

/** A checkout page opens the wallet in a tab of its own, so closing that returns the payer to the shop. */
function leave(account: Account): void {
  if (new URLSearchParams(location.search).get("from") === "checkout") close();
  // A browser may refuse to close a tab.
  showHome(account);
}

async function pay(account: Account, payment: Payment): Promise<void> {
  try {
    const receipt = await account.wallet.pay(payment);
    const { transfer } = receipt.inclusion;
    showActivity(account, { state: "confirmed", transfer, receipt }, () => leave(account));
  } catch (error) {
    if (!hasCode(error, "pending", "contested")) throw error;
    // The payment may still go through, so the button that would make a second one has to go.
    show(
      card(
        error.code === "contested" ? "This account is frozen" : "Not confirmed yet",
        h("p", { role: "alert" }, error.message),
        button("Go to wallet", "primary", () => showHome(account)),
      ),
    );
  } finally {
    void account.refresh();
  }
}
