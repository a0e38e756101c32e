// The browser wallet. It trusts the genesis in its config.json, and verifies everything else.

import { Account } from "./account.ts";
import { loadConfig } from "./config.ts";
import { button, card, explain, h, show, showNetwork } from "./dom.ts";
import { showHome } from "./home.ts";
import { isPaying, openLink } from "./pay.ts";
import { rememberedLink, stepAway } from "./place.ts";
import { obtainKey } from "./unlock.ts";

try {
  const config = await loadConfig();
  showNetwork(config.client.network);
  const account = await Account.open(config, await obtainKey());
  const route = () => {
    const link = location.hash.slice(1) || rememberedLink();
    // Once a link is paid, a reload must not offer it again.
    history.replaceState(null, "", location.pathname + location.search);
    // The payer must see how a payment ends before being offered another.
    if (isPaying) return;
    if (link) void openLink(account, link);
    else showHome(account);
  };
  addEventListener("hashchange", route);
  addEventListener("popstate", () => {
    if (location.hash) return;
    if (isPaying) stepAway();
    else if (!document.querySelector(".home")) showHome(account);
  });
  route();
} catch (error) {
  show(
    card(
      "The wallet cannot start",
      h("p", { role: "alert" }, explain(error)),
      button("Reload", "primary", () => location.reload()),
    ),
  );
}
