// A till for a counter with poor signal: `till.html#lp1…`. It holds no secret, and needs a connection only once.

import { browserStore } from "../../src/browser.ts";
import { splitKeys } from "../../src/carried-keys.ts";
import { isTransferCode, parseShortReceipt, parseTransferCode } from "../../src/code.ts";
import { hasCode, parseAddress, Till, type Sale, type Transfer } from "../../src/index.ts";
import { amountField } from "./amount.ts";
import { camera } from "./camera.ts";
import { qrCode } from "./code.ts";
import { loadConfig } from "./config.ts";
import { button, card, explain, facts, h, money, show, showNetwork, time, warning } from "./dom.ts";
import { begin, noteTaken, openSale, putAside, unpaidSale } from "./sales.ts";

/** The unpaid sale that `code` names, if there is one. */
function saleFor(till: Till, scanned: string): Sale | null {
  const { code } = splitKeys(scanned);
  const { transfer } = isTransferCode(code) ? parseTransferCode(code) : parseShortReceipt(code).settled;
  return unpaidSale(till, transfer.reference);
}

function askAccount(mistake = ""): void {
  const [alert, typed] = [warning(), h("input", { spellcheck: false, placeholder: "lp1…" })];
  alert.textContent = mistake;
  const open = () => location.assign(`#${parseAddress(typed.value)}`);
  const label = h("label", {}, "The shop's address", typed);
  show(card("Set up the till", label, alert, button("Continue", "primary", open, alert)));
}

function askAmount(till: Till): void {
  const { network } = till.keys;
  putAside(till);
  const [alert, typed] = [warning(), amountField(network)];
  const charge = () => {
    const sale = till.sell(typed.read());
    begin(till, sale);
    showSale(till, sale);
  };
  const [start, readiness] = [button("Charge", "primary", charge, alert), h("p", { role: "status" })];
  const size = network.genesis.validators.length;
  const tell = () => {
    start.disabled = till.keys.seats < network.quorum;
    readiness.textContent = start.disabled
      ? "This till needs a connection once, to save the validators' keys."
      : `Ready to sell offline, with the keys of ${till.keys.seats} of ${size} validators.`;
  };
  tell();
  const leaving = show(
    card("New sale", typed.label, facts({ To: h("code", {}, till.account) }), readiness, alert, start),
  );

  const saveKeys = async () => {
    await till.saveKeys().catch(() => {});
    tell();
    if (start.disabled && !leaving.aborted) setTimeout(saveKeys, 1000);
  };
  // A till that has a key for every seat must still learn that one was replaced.
  void saveKeys();
  addEventListener("online", saveKeys, { signal: leaving });
}

function showSale(till: Till, sale: Sale): void {
  show(
    card(
      "Scan to pay",
      h("p", { className: "amount" }, ...money(till.keys.network, sale.amount)),
      qrCode(sale.link, "The payment link as a QR code", "code dense"),
      button("Scan the customer's code", "primary", () => scan(till, sale)),
      button("Give up this sale", "quiet", () => askAmount(till)),
    ),
  );
}

async function check(till: Till, sale: Sale, code: string): Promise<void> {
  show(card("Checking…"));
  await till.take(sale, code).then(
    (transfer) => showPaid(till, transfer, "This is final. Hand the goods over."),
    (error) => {
      const earlier = hasCode(error, "wrong_sale") && saleFor(till, code);
      if (earlier && earlier.reference !== sale.reference) offerReturn(till, sale, earlier, code);
      else showRefusal(till, sale, error);
    },
  );
}

function offerReturn(till: Till, open: Sale, earlier: Sale, code: string): void {
  const amount = till.keys.network.formatMoney(earlier.amount);
  const goBack = () => {
    begin(till, earlier);
    return check(till, earlier, code);
  };
  show(
    card(
      "This is for an earlier sale",
      h(
        "p",
        {},
        `It names a sale of ${amount} that you gave up, or began in another tab. Hand nothing over yet.`,
      ),
      button(`Go back to the sale of ${amount}`, "", goBack),
      button("Stay with this sale", "quiet", () => showSale(till, open)),
    ),
  );
}

function scan(till: Till, sale: Sale): void {
  const take = (code: string) => check(till, sale, code);
  // A hand scanner types the code, and presses Enter.
  const typed = h("input", { autocomplete: "off", spellcheck: false });
  show(
    card(
      "Scan the customer's code",
      ...camera("Point the camera at the customer's phone.", take),
      h("label", {}, "Or use a hand scanner", typed),
      button("Check", "primary", () => take(typed.value)),
      button("Back", "quiet", () => showSale(till, sale)),
    ),
  );
}

function showRefusal(till: Till, sale: Sale, error: unknown): void {
  const alert = warning();
  alert.textContent = explain(error);
  show(
    card(
      "Not accepted",
      alert,
      button("Back to the sale", "primary", () => showSale(till, sale)),
    ),
  );
}

function showPaid(till: Till, { amount, sender, reference }: Transfer, advice: string): void {
  noteTaken(till, reference);
  const screen = card(
    "Paid",
    h("p", { className: "amount" }, ...money(till.keys.network, amount)),
    h("p", {}, advice),
    facts({ From: h("code", {}, sender), Reference: h("code", {}, reference) }),
    button("New sale", "primary", () => askAmount(till)),
  );
  screen.prepend(h("div", { className: "tick", ariaHidden: "true" }, "✓"));
  show(screen);
}

async function start(): Promise<void> {
  // Only a page on HTTPS may have one. Any other works until it is reloaded.
  navigator.serviceWorker?.register("till-worker.js", { scope: "till" }).catch(console.warn);
  addEventListener("hashchange", () => location.reload());
  const { client } = await loadConfig();
  showNetwork(client.network);
  if (!location.hash) return askAccount();

  const till = await Till.open(client, location.hash.slice(1), await browserStore("lantern-till"));
  const sale = openSale(till);
  if (!sale) return askAmount(till);
  begin(till, sale);
  const paid = await till.paid(sale);
  if (!paid) return showSale(till, sale);
  const takenAt = await till.takenAt(sale);
  const when = takenAt === undefined ? "earlier" : `on ${time(takenAt, "medium")}`;
  showPaid(till, paid, `This till accepted it ${when}. It is not a new payment, so hand nothing over twice.`);
}

await start().catch((error) => {
  if (hasCode(error, "address")) return askAccount(error.message);
  const reload = button("Reload", "primary", () => location.reload());
  show(card("The till cannot start", h("p", { role: "alert" }, explain(error)), reload));
});
