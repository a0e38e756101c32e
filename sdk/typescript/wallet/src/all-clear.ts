// Giving the all-clear, so that held money stops putting each new order in doubt.

import type { Account } from "./account.ts";
import { button, card, h, Plain, show, warning } from "./dom.ts";

export function offerAllClear(account: Account, back: () => void): void {
  const alert = warning();
  const of = h("input", { type: "number", min: "2" });
  const number = h("input", { type: "number", min: "1" });
  const give = async () => {
    const device = { number: number.valueAsNumber, of: of.valueAsNumber };
    if (!(device.of >= 2 && device.number >= 1 && device.number <= device.of))
      throw new Plain("Count at least two devices, and number them from 1.");
    const text = (await account.wallet.allClear(device))
      ? "Every device is checked. You can pay as usual."
      : "Now do the same on each other device, under its own number.";
    void account.refresh();
    show(card("This device is checked", h("p", {}, text), button("Go to wallet", "primary", back)));
  };
  show(
    card(
      "Check your devices",
      h(
        "p",
        {},
        "While money is held, this wallet asks whether another device has paid each order. Check every device once, and it stops asking. This is free.",
      ),
      h(
        "p",
        { className: "note" },
        "Count every browser and program that has paid from this account. If you leave one out, an order may be paid twice.",
      ),
      h("label", {}, "How many devices", of),
      h("label", {}, "Which one this is", number),
      alert,
      button("Check this device", "primary", give, alert),
      button("Back", "quiet", back),
    ),
  );
}
