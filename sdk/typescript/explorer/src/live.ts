// Pages that keep looking for news while they are on show.

import type { Search } from "../../src/history.ts";
import { sleep } from "../../src/time.ts";
import { button, h } from "../../wallet/src/dom.ts";
import { moment, PAGE, paymentList, type Site } from "./parts.ts";

/** How long a page waits before it looks again: at first, and at most. */
const FIRST_LOOK_MS = 250;
const SLOWEST_LOOK_MS = 8000;

/** What brings each such page up to date. It fails if the indexer does. */
export const refreshers = new WeakMap<HTMLElement, () => Promise<unknown>>();

export async function keepFresh(page: HTMLElement, leaving: AbortSignal): Promise<void> {
  const refresh = refreshers.get(page);
  if (!refresh) return;
  const stale = h("p", { className: "note stale", role: "alert" });
  leaving.addEventListener("abort", () => stale.remove());
  for (let wait = FIRST_LOOK_MS; ; wait = Math.min(2 * wait, SLOWEST_LOOK_MS)) {
    await sleep(wait);
    if (leaving.aborted) return;
    if (document.hidden) continue;
    try {
      await refresh();
      stale.remove();
    } catch {
      if (stale.isConnected || leaving.aborted) continue;
      stale.textContent = `The indexer has not answered since ${moment(Date.now())}, so this page is out of date.`;
      page.prepend(stale);
    }
  }
}

/** The results of `search`, which each `look` renews. A reader who has asked for more than a page is only told of news. */
export function liveList(site: Site, search: Search): { results: HTMLElement; look: () => Promise<void> } {
  const results = h("div", { className: "results" });
  let latest: HTMLElement;
  const newer = button("Newer payments have come. Show them", "note", () => results.replaceChildren(latest));
  const rows = (list: HTMLElement) => list.querySelectorAll("li").length;
  const links = (list: HTMLElement) => Array.from(list.querySelectorAll("a"));

  const look = async () => {
    const { loaded, extend, element } = paymentList(site, search);
    const isAnswered = await loaded;
    // The first answer is shown whatever it is. A later failure takes no payment away.
    if (!isAnswered && results.hasChildNodes()) throw new Error("the indexer did not answer");
    // An indexer's pages can be short, so it may take several to reach the last payment on show.
    const last = rows(results) < PAGE && links(results).at(-1)?.href;
    const isShort = () => last && rows(element) < PAGE && !links(element).some(({ href }) => href === last);
    for (let had = 0; had < rows(element) && isShort(); await extend()) had = rows(element);
    latest = element;
    if (rows(element) < rows(results)) {
      const isShown = ({ href }: HTMLAnchorElement) => links(results).some((link) => link.href === href);
      if (!links(element).every(isShown) && !results.contains(newer)) results.prepend(newer);
      return;
    }
    if (element.textContent === results.textContent) return;
    // The payment that has the focus keeps it.
    const chosen = links(results).find((link) => link === document.activeElement)?.href;
    results.replaceChildren(element);
    links(results)
      .find((link) => link.href === chosen)
      ?.focus({ preventScroll: true });
  };
  return { results, look };
}
