// What the explorer's pages share.

import type { Address } from "../../src/address.ts";
import { LanternError } from "../../src/errors.ts";
import { Problem } from "../../src/gateways.ts";
import type { Indexer, Listing, Search } from "../../src/history.ts";
import { upkeepOf } from "../../src/lane.ts";
import type { Network } from "../../src/network.ts";
import { h, money, Plain, short } from "../../wallet/src/dom.ts";

/** How many rows are fetched at a time. */
export const PAGE = 25;
/** An indexer bounds its work for one page, so a page can be empty. This many are tried before a person is asked. */
const EMPTY_PAGES = 20;

const INCOMPLETE =
  "This indexer may lack some payments, so this list may not be whole. Reload later, or use another.";

const NONE_YET = "No more payments found so far. Show more searches further back.";

/** What an account's transfers to itself are for, when its wallet makes them unasked. */
export const UPKEEP = {
  opening: "New lane",
  refund: "Hold released",
  "call-off": "Payment called off",
  marker: "Slot marked",
};

export interface Site {
  network: Network;
  indexer: Indexer;
}

export type Row = Listing["transfers"][number];

/** What the indexer said, if `error` is its answer. */
function problemOf(error: unknown): Problem | undefined {
  const answer = error instanceof LanternError && error.code === "no_history" && error.cause;
  return answer instanceof Problem ? answer : undefined;
}

export function describe(error: unknown): string {
  const answer = problemOf(error);
  if (answer)
    return answer.retry
      ? "The indexer cannot answer this yet. It may be busy, or catching up. Try again in a moment."
      : `The indexer refused this search: ${answer.message}`;
  if (error instanceof LanternError || error instanceof Plain) return error.message;
  console.error(error);
  return "The indexer's answer could not be read. Check your connection, then reload.";
}

export const moment = (ms: number) =>
  new Date(ms).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });

export const addressLink = (address: Address) =>
  h("a", { href: `#/account/${address}` }, h("code", {}, address));

/** The results of `search`, with a button for more. `onPage` is told of all that is listed so far. */
export function paymentList(site: Site, search: Search, onPage?: (rows: Row[], isAll: boolean) => void) {
  const list = h("ul", { className: "history" });
  const status = h("p", { role: "status" });
  const more = h("button", { className: "quiet", type: "button", hidden: true }, "Show more");
  const rows = new Map<string, { row: Row; item: Element }>();
  let cursor: string | undefined;
  let isIncomplete = false;
  /** The first row on show that the listing has yet to reach. */
  let next: Element | null = null;

  /** Shows `row` in its place, and says whether that is at the end. */
  const place = (row: Row): boolean => {
    const shown = rows.get(row.id)?.item;
    if (shown) {
      next = shown.nextElementSibling;
      return false;
    }
    const item = list.insertBefore(h("li", {}, rowLink(site, row, search.account)), next);
    rows.set(row.id, { row, item });
    return next === null;
  };
  const fetchPage = async () => {
    // After a restart the indexer lists from the top again, so the rows on show must first be passed.
    const most = EMPTY_PAGES + rows.size / PAGE;
    for (let tries = 1; ; tries++) {
      const page = await site.indexer.list({ limit: PAGE, ...search, cursor });
      cursor = page.cursor;
      if (page.restarted) [next, isIncomplete] = [list.firstElementChild, false];
      isIncomplete ||= page.incomplete === true;
      const hasGrown = page.transfers.map(place).includes(true);
      if (hasGrown || !page.more || tries >= most) return { hasMore: page.more, hasGrown };
    }
  };
  /** Says whether the indexer answered. */
  const extend = async (): Promise<boolean> => {
    // A button that is disabled loses the focus.
    more.ariaDisabled = "true";
    const last = list.lastElementChild;
    try {
      const { hasMore, hasGrown } = await fetchPage();
      if (!hasMore && document.activeElement === more)
        (last?.nextElementSibling ?? list.lastElementChild)?.querySelector("a")?.focus();
      more.hidden = !hasMore;
      const isAll = !hasMore && !isIncomplete;
      const end = hasMore && !hasGrown ? NONE_YET : rows.size === 0 ? "No payments." : "";
      status.textContent = isIncomplete ? INCOMPLETE : end;
      onPage?.(
        Array.from(rows.values(), ({ row }) => row),
        isAll,
      );
      return true;
    } catch (error) {
      more.hidden = problemOf(error)?.retry === false;
      status.textContent = describe(error);
      return false;
    } finally {
      more.ariaDisabled = null;
    }
  };
  more.onclick = () => more.ariaDisabled || extend();

  return { loaded: extend(), extend, element: h("div", { className: "results" }, list, status, more) };
}

function rowLink({ network }: Site, { id, transfer, issued }: Row, account?: Address): HTMLElement {
  const { sender, recipient, amount } = transfer;
  const upkeep = upkeepOf(transfer);
  const view =
    account === undefined || sender === recipient
      ? { arrow: "→", who: `${short(sender)} → ${short(recipient)}`, sign: "" }
      : account === recipient
        ? { arrow: "↓", who: `From ${short(sender)}`, sign: "+" }
        : { arrow: "↑", who: `To ${short(recipient)}`, sign: "−" };
  return h(
    "a",
    { href: `#/payment/${id}` },
    h("span", { className: "arrow", ariaHidden: "true" }, view.arrow),
    h("span", {}, upkeep ? `${UPKEEP[upkeep]}: ${short(sender)}` : view.who, h("small", {}, moment(issued))),
    h("span", { className: view.sign === "+" ? "sum good" : "sum" }, view.sign, ...money(network, amount)),
  );
}

export function figure(name: string, ...value: (Node | string)[]): HTMLElement {
  return h("div", { className: "figure" }, h("small", {}, name), h("strong", {}, ...value));
}
