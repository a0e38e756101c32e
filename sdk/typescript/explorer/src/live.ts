// Pages that keep looking for news while they are on show.

import type { Search } from "../../src/history.ts";
import { sleep } from "../../src/time.ts";
import { h } from "../../wallet/src/dom.ts";
import { paymentList, type Site } from "./parts.ts";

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

/** The results of `search`, which each `look` renews, unless the reader has asked for more of them. */
export function liveList(site: Site, search: Search): { results: HTMLElement; look: () => Promise<void> } {
  const results = h("div");
  const rows = (list: HTMLElement) => list.querySelectorAll("li").length;
  const links = (list: HTMLElement) => Array.from(list.querySelectorAll("a"));

  const look = async () => {
    const { loaded, element } = paymentList(site, search);
    await loaded;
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
