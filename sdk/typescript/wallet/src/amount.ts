// An amount as a person types it.

import type { Network } from "../../src/index.ts";
import { h } from "./dom.ts";

export function amountField(network: Network): { label: HTMLElement; read: () => bigint } {
  const { asset } = network.genesis;
  const input = h("input", {
    inputMode: "decimal",
    autocomplete: "off",
    placeholder: network.formatAmount(0n),
  });
  // Many keypads have only a comma. One before exactly three digits might mark thousands, so that is still refused.
  const read = () =>
    network.parseAmount(
      input.value
        .trim()
        .replace(/,(?!\d{3}$)/, ".")
        .replace(/^\./, "0."),
    );
  return { label: h("label", {}, asset ? `Amount, in ${asset}` : "Amount", input), read };
}
