// The explorer, which an indexer serves. Its lists are the indexer's word, and a payment's own page is verified here.
//
// The genesis comes from the same indexer, and so does this program. So the check guards against a damaged database
// or a lying validator, and not against whoever runs the indexer. For that, save the receipt and verify it elsewhere.

import { Indexer } from "../../src/history.ts";
import { Network, type Genesis } from "../../src/network.ts";
import { button, card, h, show, showNetwork } from "../../wallet/src/dom.ts";
import { accountPage } from "./account.ts";
import { keepFresh } from "./live.ts";
import { describe, type Site } from "./parts.ts";
import { overviewPage } from "./overview.ts";
import { paymentPage, referencePage } from "./payment.ts";
import { routeFor } from "./search.ts";

/** How many pages are kept for Back. */
const KEPT = 20;
const visited = new Map<string, HTMLElement>();
/** How far down each was when a link on it was last followed. */
const places = new WeakMap<HTMLElement, number>();

function keep(hash: string, page: HTMLElement): HTMLElement {
  page.addEventListener("click", () => places.set(page, scrollY));
  visited.delete(hash);
  visited.set(hash, page);
  if (visited.size > KEPT) visited.delete(visited.keys().next().value!);
  return page;
}

function pageFor(site: Site, hash: string): Promise<HTMLElement> {
  const [, kind, name = "", sequence] = hash.split("/");
  if (kind === "account") return accountPage(site, name);
  if (kind === "reference") return referencePage(site, name);
  if (kind === "payment")
    return paymentPage(site, sequence ? { sender: name, sequence: Number(sequence) } : name);
  return overviewPage(site);
}

function failure(error: unknown): HTMLElement {
  return card("Nothing to show", h("p", { className: "alert", role: "alert" }, describe(error)));
}

function searchBox({ network }: Site): HTMLElement {
  const input = h("input", {
    type: "search",
    ariaLabel: "Search",
    placeholder: "Address, id, reference or receipt",
    autocomplete: "off",
    autocapitalize: "off",
    spellcheck: false,
  });
  const go = (route: string) => {
    visited.delete(route);
    // Someone who searches again is waiting for a payment to appear.
    if (location.hash === route) dispatchEvent(new Event("hashchange"));
    else location.hash = route;
  };
  const find = () => {
    try {
      go(routeFor(network, input.value));
    } catch (error) {
      // The last answer must not pass for this one, even if it is still on its way.
      history.pushState(null, "", "#/refused");
      show(failure(error));
      input.focus();
    }
  };
  return h("form", { className: "search" }, input, button("Find", "primary", find));
}

try {
  const url = new URL(".", location.href).href;
  const network = new Network((await (await fetch("v1/network")).json()) as Genesis);
  const site = { network, indexer: new Indexer(network, url) };
  // A receipt that is pasted in may be signed by newer keys.
  void site.indexer.followRosters().catch(() => {});
  showNetwork(network);
  document.querySelector("search")!.append(searchBox(site));
  const input = document.querySelector<HTMLInputElement>("search input")!;

  const route = async (event?: Event) => {
    const { hash } = location;
    const typed = input.value;
    // Only an entry that Back or Forward led to has a state. It gets its page as that was left.
    const kept = history.state === hash && visited.get(hash);
    const page = kept || (await pageFor(site, hash).then((page) => keep(hash, page), failure));
    // A slow page must not replace one that was asked for after it.
    if (hash !== location.hash) return;
    history.replaceState(hash, "");
    // Nobody has asked for the first screen, and a later one must not cut short the next search.
    const takesFocus = event !== undefined && input.value === typed;
    void keepFresh(page, show(page, takesFocus));
    if (kept) scrollTo(0, places.get(kept) ?? 0);
  };
  addEventListener("hashchange", route);
  await route();
} catch (error) {
  show(failure(error));
}
