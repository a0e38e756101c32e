// Pages that keep looking for news while they are on show.

import type { Search } from "../../src/history.ts";
import { sleep } from "../../src/time.ts";
import { h } from "../../wallet/src/dom.ts";
import { PAGE, paymentList, type Site } from "./parts.ts";

/** How long a page waits before it looks again: at first, and at most. */
const FIRST_LOOK_MS = 250;
const SLOWEST_LOOK_MS = 8000;

/** What brings each such page up to date. */
export const refreshers = new WeakMap<HTMLElement, () => Promise<unknown>>();

export async function keepFresh(page: HTMLElement, leaving: AbortSignal): Promise<void> {
  const refresh = refreshers.get(page);
  if (!refresh) return;
  for (let wait = FIRST_LOOK_MS; ; wait = Math.min(2 * wait, SLOWEST_LOOK_MS)) {
    await sleep(wait);
    if (leaving.aborted) return;
    if (!document.hidden) await refresh();
  }
}

/** The results of `search`, which each `look` renews, unless the reader has asked for more than a page of them. */
export function liveList(site: Site, search: Search): { results: HTMLElement; look: () => Promise<void> } {
  const results = h("div");
  const rows = (list: HTMLElement) => list.querySelectorAll("li").length;
  const links = (list: HTMLElement) => Array.from(list.querySelectorAll("a"));

  const look = async () => {
    const { loaded, extend, element } = paymentList(site, search);
    await loaded;
    // An indexer's pages can be short, so it may take several to reach the last payment on show.
    const last = rows(results) < PAGE && links(results).at(-1)?.href;
    const isShort = () => last && rows(element) < PAGE && !links(element).some(({ href }) => href === last);
    for (let had = 0; had < rows(element) && isShort(); await extend()) had = rows(element);
    // A failure takes no payment away, and the payment that has the focus keeps it.
    const isNews = rows(element) >= rows(results) && element.textContent !== results.textContent;
    if (!isNews) return;
    const chosen = links(results).find((link) => link === document.activeElement)?.href;
    results.replaceChildren(element);
    links(results)
      .find((link) => link.href === chosen)
      ?.focus({ preventScroll: true });
  };
  return { results, look };
}
