// The browser wallet. It trusts the genesis in its config.json, and verifies everything else.

import { Account } from "./account.ts";
import { loadConfig } from "./config.ts";
import { button, card, explain, h, show, showNetwork } from "./dom.ts";
import { showHome } from "./home.ts";
import { isPaying, openLink } from "./pay.ts";
import { checkoutLink, offeredLink, shownRequest, stepAway } from "./place.ts";
import { showAddress } from "./receive.ts";
import { isReplaced, obtainKey } from "./unlock.ts";

try {
  const config = await loadConfig();
  showNetwork(config.client.network);
  const account = await Account.open(config, await obtainKey());
  // No screen of a key that this browser has left may be shown, in any tab. This listens first.
  const leaveIfReplaced = (event?: Event) => {
    if (!isReplaced(account.wallet.address)) return;
    event?.stopImmediatePropagation();
    show(card("Opening the new wallet…"));
    location.reload();
  };
  for (const name of ["storage", "pageshow", "popstate", "hashchange"])
    addEventListener(name, leaveIfReplaced);
  const route = () => {
    const url = new URL(location.href);
    const link = url.hash.slice(1) || offeredLink.value;
    if (link && url.searchParams.get("from") === "checkout") checkoutLink.keep(link);
    // Once a link is paid, a reload must not offer it again. Nor did the next one come from that checkout.
    url.searchParams.delete("from");
    history.replaceState(null, "", url.pathname + url.search);
    // The payer must see how a payment ends before being offered another.
    if (isPaying) return;
    if (link) void openLink(account, link);
    else if (shownRequest.value) showAddress(account, () => showHome(account), shownRequest.value);
    else showHome(account);
  };
  addEventListener("hashchange", route);
  addEventListener("popstate", () => {
    if (location.hash) return;
    if (isPaying) stepAway();
    else if (!document.querySelector(".home")) showHome(account);
  });
  route();
  leaveIfReplaced();
} catch (error) {
  show(
    card(
      "The wallet cannot start",
      h("p", { role: "alert" }, explain(error)),
      button("Reload", "primary", () => location.reload()),
    ),
  );
}
