// Opening a new lane on purpose: after a lost device, or as a further try at thawing.

import type { Account } from "./account.ts";
import { button, card, h, show, warning } from "./dom.ts";

export function offerNewLane(account: Account, back: () => void): void {
  const { network } = account;
  const alert = warning();
  const open = async () => {
    account.balance = await account.wallet.openLane();
    void account.refresh();
    show(
      card(
        "Old payments are shut out",
        h(
          "p",
          {},
          "Nothing that was signed before can be paid now, unless your wallet shows money held for it.",
        ),
        button("Go to wallet", "primary", back),
      ),
    );
  };
  show(
    card(
      "Shut out old payments",
      h(
        "p",
        {},
        "A lost device may have signed a payment that has not reached the network. It could still go through, or collide with your next one. This makes sure that it never does. Your address stays the same.",
      ),
      h(
        "p",
        {},
        `It costs ${network.formatMoney(network.genesis.parameters.reserve)}. Stop paying from your other devices first.`,
      ),
      h(
        "p",
        { className: "note" },
        "This does not stop someone who can unlock the lost wallet. For that, choose “My key was stolen”.",
      ),
      alert,
      button("Shut them out", "primary", open, alert),
      button("Back", "quiet", back),
    ),
  );
}
