// The screen that scans a shop's link.

import type { Account } from "./account.ts";
import { camera } from "./camera.ts";
import { button, card, show } from "./dom.ts";
import { showHome } from "./home.ts";
import { askWhom, openLink } from "./pay.ts";

export function showScanner(account: Account): void {
  show(
    card(
      "Scan to pay",
      ...camera("Point the camera at the shop's QR code.", (text) => openLink(account, text)),
      button("Type or paste", "", () => askWhom(account)),
      button("Back", "quiet", () => showHome(account)),
    ),
  );
}
