// The balance and the activity, and the screen for being paid.

import encodeQR from "qr";
import { formatLink } from "../../src/index.ts";
import { issued, type Account, type Activity } from "./account.ts";
import { button, card, h, show, time, title, warning } from "./dom.ts";
import { askWhom } from "./pay.ts";
import { showActivity, STATES } from "./receipt.ts";

export function showHome(account: Account): void {
  const { network } = account;
  const [amount, proof, trouble, alert] = [
    h("p", { className: "amount", id: "balance" }),
    h("small"),
    warning(),
    warning(),
  ];
  const list = h("ul", { className: "history" });
  const empty = h("p", {}, "No payments yet.");
  const omissions = h("p", { className: "note" });
  const older = h("small", {}, "Older payments are not shown.");
  let drawn = "";
  account.onChange = () => {
    const { balance, activity } = account;
    amount.textContent = balance ? network.formatAmount(balance.amount) : "…";
    proof.className = balance && !account.trouble ? "good" : "";
    proof.textContent = vouch(account);
    trouble.textContent = account.trouble;
    omissions.textContent = describeUnlisted(account);
    empty.hidden = !balance || activity.length > 0 || omissions.textContent !== "";
    older.hidden = !account.hasOlder;
    // Redrawing an unchanged list would take the focus away from someone using the keyboard.
    const contents = JSON.stringify(activity.map(({ state, transfer }) => [state, transfer]));
    if (contents !== drawn) list.replaceChildren(...activity.map((it) => h("li", {}, row(account, it))));
    drawn = contents;
  };
  account.onChange();

  const purse = h(
    "section",
    { className: "card purse" },
    h("div", { ariaLive: "polite" }, title("Balance"), amount, proof),
    trouble,
    h(
      "div",
      { className: "pair" },
      button("Pay", "primary", () => askWhom(account)),
      button("Receive", "", () => showAddress(account)),
    ),
    !!account.faucet && button("Get test funds", "", () => account.getTestFunds(), alert),
    alert,
  );
  show(
    h(
      "div",
      { className: "home" },
      purse,
      h("section", { className: "card" }, h("h2", {}, "Activity"), omissions, empty, list, older),
    ),
  );
}

function vouch({ balance, trouble, network }: Account): string {
  if (!balance) return "Asking the validators";
  if (trouble) return "As last verified";
  const undecided = balance.undecided ? ". A contested payment may be left out." : "";
  return `✓ Signed by at least ${network.quorum} of ${network.genesis.validators.length} validators${undecided}`;
}

function describeUnlisted({ unlisted, network }: Account): string {
  const parts = [];
  if (unlisted.sent > 0n) parts.push(`${network.formatAmount(unlisted.sent)} that was sent`);
  if (unlisted.received > 0n) parts.push(`${network.formatAmount(unlisted.received)} that was received`);
  if (parts.length === 0) return "";

  return (
    `This list does not add up to the balance: this wallet has no receipts for ${parts.join(", or for ")}. ` +
    "The balance counts everything. Receipts can be late, or too old for the network to keep."
  );
}

function row(account: Account, activity: Activity): HTMLElement {
  const { sender, recipient, amount } = activity.transfer;
  const incoming = activity.state === "received";
  const [other, when] = [incoming ? sender : recipient, issued(activity)];
  return h(
    "button",
    { onclick: () => showActivity(account, activity) },
    h("span", { className: "arrow", ariaHidden: "true" }, incoming ? "↓" : "↑"),
    h(
      "span",
      {},
      `${incoming ? "From" : "To"} ${other.slice(0, 7)}…${other.slice(-4)}`,
      h("small", {}, when ? time(when) : STATES[activity.state].name),
    ),
    h(
      "span",
      { className: incoming ? "good" : activity.state === "beaten" ? "void" : "" },
      `${incoming ? "+" : "−"}${account.network.formatAmount(amount)}`,
    ),
  );
}

function showAddress(account: Account): void {
  const { address } = account.wallet;
  const code = encodeQR(formatLink(account.network, { recipient: address }), "svg", { border: 4 });
  const copy = button("Copy address", "primary", async () => {
    await navigator.clipboard.writeText(address);
    copy.textContent = "Copied";
  });
  show(
    card(
      "Receive",
      h("img", {
        className: "code",
        alt: "Your address as a QR code",
        src: `data:image/svg+xml,${encodeURIComponent(code)}`,
      }),
      h("code", { id: "address" }, address),
      // Browsers offer the clipboard only to secure pages.
      isSecureContext && copy,
      button("Back", "quiet", () => showHome(account)),
    ),
  );
}
