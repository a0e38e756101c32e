// Paying: whom, then how much. Nothing is signed until the payer has seen both.

import { hasCode, hasExpired, LanternError, NO_REFERENCE, parseLink, type Link } from "../../src/index.ts";
import type { Account } from "./account.ts";
import { button, card, explain, facts, h, show, time, warning } from "./dom.ts";
import { showHome } from "./home.ts";
import { showActivity } from "./receipt.ts";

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
export function openLink(account: Account, input: string): void {
  try {
    review(account, input);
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

function review(account: Account, input: string): void {
  const { network } = account;
  // A link may come on its own, escaped, or at the end of a wallet's address.
  const bare = input.trim().replace(/^https?:[^#]*#/i, "");
  const link = parseLink(network, /^lantern%3a/i.test(bare) ? decodeURIComponent(bare) : bare);
  const earlier = account.activity.find((it) => it.state === "confirmed" && paysFor(link, it.transfer));
  if (earlier) return showActivity(account, earlier, "Already paid");
  if (hasExpired(link)) throw new LanternError("expired");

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
    await pay(account, link, amount);
  };
  account.onChange = () => {
    const held = account.balance?.amount;
    balance.textContent = held === undefined ? "…" : network.formatAmount(held);
    funds.hidden = !account.faucet || (held !== undefined && held >= (link.amount ?? 1n));
  };
  account.onChange();
  show(
    card(
      link.label ?? "Pay",
      link.amount
        ? h("p", { className: "amount" }, network.formatAmount(link.amount))
        : h("label", {}, "Amount", typed),
      facts({
        To: h("code", {}, link.recipient),
        Reference: link.reference && h("code", {}, link.reference),
        "Pay by": link.expires !== undefined && time(link.expires * 1000),
        "Your balance": balance,
      }),
      alert,
      funds,
      button(link.amount ? `Pay ${network.formatAmount(link.amount)}` : "Pay now", "primary", confirm, alert),
      button("Cancel", "quiet", () => showHome(account)),
    ),
  );
}

function paysFor(
  link: Link,
  { recipient, amount, reference }: { recipient: string; amount: string; reference: string },
) {
  return (
    reference !== NO_REFERENCE &&
    reference === link.reference &&
    recipient === link.recipient &&
    amount === `${link.amount}`
  );
}

async function pay(account: Account, link: Link, amount: bigint): Promise<void> {
  try {
    // A link with no amount, such as an exchange's deposit link, is meant to be paid many times.
    const receipt = await account.wallet.pay({ ...link, amount, again: link.amount === undefined });
    showActivity(account, { state: "confirmed", transfer: receipt.inclusion.transfer, receipt });
  } catch (error) {
    if (!hasCode(error, "pending", "contested")) throw error;
    // The payment may still go through, so the button that would make a second one has to go.
    show(
      card(
        "Not confirmed yet",
        h("p", { role: "alert" }, error.message),
        button("Go to wallet", "primary", () => showHome(account)),
      ),
    );
  } finally {
    void account.refresh();
  }
}
