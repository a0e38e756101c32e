// The balance and the activity.

import { upkeepOf } from "../../src/index.ts";
import { issued, type Account, type Activity } from "./account.ts";
import { isChecked, showBackup } from "./backup.ts";
import { button, h, money, short, show, time, title, warning } from "./dom.ts";
import { offerNewLane } from "./lane.ts";
import { formerAddresses, offerMove } from "./moving.ts";
import { notices } from "./notices.ts";
import { askWhom } from "./pay.ts";
import { hostOf, shopOf, type Payees } from "./payees.ts";
import { stepAway } from "./place.ts";
import { describe, showActivity, STATES } from "./receipt.ts";
import { showAddress } from "./receive.ts";
import { refundedBy } from "./refunds.ts";
import { showScanner } from "./scan.ts";

/** How many more payments are drawn at a time. */
const PAGE = 50;

export function showHome(account: Account): void {
  const amount = h("p", { className: "amount", id: "balance" });
  const proof = h("small");
  const trouble = warning();
  const alert = warning();
  const activity = activityCard(account);
  const news = notices(account, (payment) => showActivity(account, payment));
  const back = () => showHome(account);
  const lane = button("", "quiet", () => offerNewLane(account, back));
  const { address } = account.wallet;
  const backup = () => showBackup(address, back);
  const former = formerAddresses(address).map(short).join(" and ");
  const sweeping = h("small");

  account.onChange = () => {
    const { balance } = account;
    amount.replaceChildren(...(balance ? money(account.network, balance.amount) : ["…"]));
    proof.className = balance && !account.trouble ? "good" : "";
    proof.textContent = vouch(account);
    trouble.textContent = account.trouble;
    lane.textContent = account.isFrozen ? "Thaw this account" : "I have lost a device";
    sweeping.textContent = account.sweepTrouble
      ? `Money at your old address ${former} may not have moved. ${account.sweepTrouble}`
      : `What reaches your old address ${former} is moved here while this is open, unless a thief takes it first.`;
    news.draw();
    activity.draw();
  };
  account.onChange();

  const purse = h(
    "section",
    { className: "card purse" },
    h("div", { ariaLive: "polite" }, title("Balance"), amount, proof),
    trouble,
    news.element,
    button("Scan to pay", "primary", () => showScanner(account)),
    h(
      "div",
      { className: "pair" },
      button("Pay", "", () => askWhom(account)),
      button("Receive", "", () => showAddress(account, back)),
    ),
    !isChecked(address) && button("Check your recovery phrase", "", backup),
    h(
      "div",
      { className: "tasks" },
      !!account.faucet && button("Get test funds", "quiet", () => account.getTestFunds(), alert),
      isChecked(address) && button("Recovery phrase", "quiet", backup),
      lane,
      button("My key was stolen", "quiet", () => offerMove(account, back)),
    ),
    !!former && sweeping,
    alert,
  );
  show(h("div", { className: "home" }, purse, activity.element)).addEventListener("abort", stepAway);
}

function activityCard(account: Account) {
  const list = h("ul", { className: "history" });
  const empty = h("p", {}, "No payments yet.");
  const verdict = h("p");
  const undecided = h("p", { className: "note" });
  const opening = h("small");
  let shown = PAGE;
  let drawn = "";

  const draw = () => {
    const { activity, comparison, network } = account;
    Object.assign(verdict, judgeActivity(account));
    undecided.textContent = describeUndecided(account);
    empty.hidden = activity.length > 0 || !comparison?.addsUp;
    older.hidden = activity.length <= shown;
    const held = account.wallet.statement.opening;
    opening.textContent = held > 0n ? `The account opened with ${network.formatMoney(held)}.` : "";

    // Redrawing an unchanged list would take the focus away from someone using the keyboard.
    const visible = activity.slice(0, shown);
    const contents = JSON.stringify(visible.map((it) => [describe(account, it).name, it.transfer]));
    if (contents === drawn) return;
    const { book } = account.payees;
    list.replaceChildren(...visible.map((payment) => h("li", {}, row(account, book, payment))));
    drawn = contents;
  };
  const older = button("Show older payments", "quiet", () => {
    shown += PAGE;
    draw();
  });

  const heading = h("h2", {}, "Activity");
  return {
    draw,
    element: h("section", { className: "card" }, heading, verdict, undecided, empty, list, older, opening),
  };
}

function vouch({ balance, trouble, network }: Account): string {
  if (!balance) return "Asking the validators";
  if (trouble) return "As last verified";
  const undecided = balance.undecided ? ". A contested payment may be left out." : "";
  return `✓ Signed by at least ${network.quorum} of ${network.genesis.validators.length} validators${undecided}`;
}

/** Says whether the list is the account's whole history. */
function judgeActivity({ comparison, activity, network, isCatchingUp, pending }: Account) {
  if (pending.length > 0)
    return { className: "verdict", textContent: "The balance may not count a pending payment yet." };
  if (comparison?.addsUp) {
    const { balance } = comparison;
    const aside = balance.debited - balance.paid;
    const complete = `✓ Complete: these payments add up to the balance${aside > 0n ? `, and ${network.formatMoney(aside)} that is held or was the cost of renewing the account` : ""}.`;
    return { className: "verdict good", textContent: activity.length > 0 ? complete : "" };
  }

  const { sent = 0n, received = 0n } = comparison?.unlisted ?? {};
  const parts = [];
  if (sent > 0n) parts.push(`${network.formatMoney(sent)} that was sent`);
  if (received > 0n) parts.push(`${network.formatMoney(received)} that was received`);
  if (comparison?.balance.undecided && parts.length === 0)
    return {
      className: "note",
      textContent: "A payment is contested, so this list cannot be shown to be complete.",
    };
  if (isCatchingUp || parts.length === 0)
    return { className: "verdict", textContent: "Checking against the balance…" };

  const textContent =
    `This list does not add up to the balance: this wallet has no receipts for ${parts.join(", or for ")}. ` +
    "The balance counts everything. Receipts can be late, withheld, or kept by no indexer in reach.";
  return { className: "note", textContent };
}

function describeUndecided({ comparison, network, wallet }: Account): string {
  const incoming = comparison?.undecided.filter(({ sender }) => sender !== wallet.address) ?? [];
  if (incoming.length === 0) return "";
  // Anyone can make the list long.
  const named = incoming
    .slice(0, 3)
    .map(({ sender, amount }) => `${network.formatMoney(amount)} from ${short(sender)}`);
  if (incoming.length > named.length) named.push(`${incoming.length - named.length} more`);
  return `Undecided: ${named.join(", ")}. The payer signed two payments at once. This is not yours unless it goes through.`;
}

function row(account: Account, book: Payees["book"], activity: Activity): HTMLElement {
  const { transfer } = activity;
  const incoming = activity.state === "received";
  const other = incoming ? transfer.sender : transfer.recipient;
  const refunded = refundedBy(activity, account.activity);
  const order = incoming ? refunded : transfer;
  const shop = order && shopOf(book, order);
  const isToSelf = transfer.sender === transfer.recipient;
  const upkeep = upkeepOf(transfer);
  const state = describe(account, activity);
  const { name } = state;
  const party = shop ? hostOf(shop) : book.names[other] || short(other);
  const lead = refunded ? "Refund from " : incoming ? "From " : shop ? "" : "To ";
  const who = isToSelf ? "To yourself" : lead + party;
  const when = issued(activity);
  const needsName = !("receipt" in activity) || state === STATES.afterClosing;
  const details = [needsName && name, when && time(when)].filter(Boolean);
  const isVoid = activity.state === "beaten" || activity.state === "cancelled";
  return h(
    "button",
    { onclick: () => showActivity(account, activity) },
    h("span", { className: "arrow", ariaHidden: "true" }, isToSelf ? "↻" : incoming ? "↓" : "↑"),
    h("span", {}, upkeep ? name : who, h("small", {}, details.join(" · "))),
    upkeep !== "opening" &&
      h(
        "span",
        { className: `sum ${incoming ? "good" : isVoid ? "void" : ""}` },
        isToSelf ? "±" : incoming ? "+" : "−",
        ...money(account.network, transfer.amount),
      ),
  );
}
