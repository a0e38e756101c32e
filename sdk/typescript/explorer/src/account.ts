// An account's statement, between two days.

import { parseAddress } from "../../src/address.ts";
import type { Search } from "../../src/history.ts";
import { baseOf, upkeepOf } from "../../src/lane.ts";
import type { Transfer } from "../../src/transfer.ts";
import { h, money, title, warning } from "../../wallet/src/dom.ts";
import { figure, paymentList, type Row, type Site } from "./parts.ts";

export async function accountPage(site: Site, name: string): Promise<HTMLElement> {
  const account = parseAddress(name);
  const opening = await site.indexer.opening(account);

  const direction = h(
    "select",
    { ariaLabel: "Direction" },
    new Option("In and out", ""),
    new Option("In", "in"),
    new Option("Out", "out"),
  );
  const from = h("input", { type: "date", className: "optional" });
  const to = h("input", { type: "date", className: "optional" });
  const figures = h("div", { className: "figures" });
  const download = h("a", { download: `statement-${account.slice(0, 12)}.csv` }, "Download CSV");
  const refusal = warning();
  download.onclick = async (event) => {
    event.preventDefault();
    refusal.textContent = "";
    const { href, download: name } = download;
    const reason = await whyRefused(href);
    if (reason) refusal.textContent = `No statement was saved. ${reason}`;
    else h("a", { href, download: name }).click();
  };
  const results = h("div");

  const draw = () => {
    const period = { since: midnight(from.value, 0), until: midnight(to.value, 1) };
    const search: Search = {
      account,
      direction: (direction.value || undefined) as Search["direction"],
      ...period,
    };
    const filters = Object.entries({ ...period, direction: search.direction });
    const given = filters.flatMap(([key, value]) => (value === undefined ? [] : `${key}=${value}`));
    download.href = `v1/accounts/${account}/statement.csv?${given.join("&")}`;

    figures.replaceChildren();
    const isUnfiltered = given.length === 0;
    const list = paymentList(site, search, (rows, isAll) => {
      // An answer for filters that have since changed must not set the sums.
      if (list.element.parentNode !== results) return;
      figures.replaceChildren(...sums(site, search, rows, isAll, isUnfiltered ? opening : undefined));
    });
    results.replaceChildren(list.element);
    return list.loaded;
  };
  direction.onchange = from.onchange = to.onchange = draw;
  await draw();

  return h(
    "div",
    { className: "stack" },
    h(
      "section",
      { className: "card purse" },
      h("div", {}, title("Account"), h("code", { className: "address" }, account)),
      figures,
      h("small", {}, "As this indexer lists it. A wallet checks these sums against a quorum of validators."),
    ),
    h(
      "section",
      { className: "card" },
      h("div", { className: "heading" }, h("h2", {}, "Statement"), download),
      refusal,
      h(
        "div",
        { className: "filters" },
        h("label", {}, "Show", direction),
        h("label", {}, "From", from),
        h("label", {}, "To", to),
      ),
      results,
    ),
  );
}

/** A browser shows no reason for a download that fails, so this asks first. It reads no more than an answer's start. */
async function whyRefused(url: string): Promise<string | undefined> {
  const answer = await fetch(url).catch(() => undefined);
  if (!answer) return "The indexer cannot be reached.";
  if (answer.ok) return answer.body?.cancel().then(() => undefined);
  const problem: { detail?: string } = await answer.json().catch(() => ({}));
  return `The indexer says: ${problem.detail ?? answer.statusText}`;
}

/** The start of the day that is `days` after `date`, in the reader's own time zone. */
function midnight(date: string, days: number): number | undefined {
  if (!date) return undefined;
  const start = new Date(`${date}T00:00`);
  return Math.max(0, start.setDate(start.getDate() + days));
}

/** A balance is shown only if every payment is listed, since anything less would be a wrong one. */
function sums(
  { network }: Site,
  { account, direction }: Search,
  rows: Row[],
  isAll: boolean,
  opening?: bigint,
): HTMLElement[] {
  const transfers = rows.map(({ transfer }) => transfer);
  const total = (side: "sender" | "recipient") =>
    sum(transfers.filter((it) => it[side] === account && it.sender !== it.recipient));
  const received = total("recipient");
  const sent = total("sender");
  const scope = isAll ? "" : `, in the ${rows.length} shown`;

  const shown: HTMLElement[] = [];
  if (direction !== "out") shown.push(figure(`Received${scope}`, ...money(network, received)));
  if (direction !== "in") shown.push(figure(`Sent${scope}`, ...money(network, sent)));
  if (opening) shown.unshift(figure("Opened with", ...money(network, opening)));
  const aside = leftBehind(transfers.filter(({ sender }) => sender === account));
  const balance = (opening ?? 0n) + received - sent - aside;
  if (!isAll || opening === undefined || balance < 0n) return shown;
  if (aside > 0n) shown.push(figure("Left in closed lanes", ...money(network, aside)));
  return [figure("Balance", ...money(network, balance)), ...shown];
}

const sum = (transfers: Transfer[]) => transfers.reduce((total, { amount }) => total + BigInt(amount), 0n);

/** The highest opening's base is all that lower lanes were given. What they have not `sent` is still there. */
function leftBehind(sent: Transfer[]): bigint {
  const [last] = sent.filter((it) => upkeepOf(it) === "opening").sort((a, b) => b.sequence - a.sequence);
  return last ? baseOf(last)! - sum(sent.filter(({ sequence }) => sequence < last.sequence)) : 0n;
}
