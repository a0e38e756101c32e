// An amount as a person types it.

import type { Network } from "../../src/index.ts";
import { h, Plain } from "./dom.ts";

export function amountField(network: Network): { label: HTMLElement; read: () => bigint } {
  const { asset } = network.genesis;
  const input = h("input", {
    inputMode: "decimal",
    autocomplete: "off",
    placeholder: network.formatAmount(0n),
  });
  const read = () => readAmount(network, input.value);
  return { label: h("label", {}, asset ? `Amount, in ${asset}` : "Amount", input), read };
}

/** Many keypads have only a comma, so that is taken for a point. */
function readAmount(network: Network, typed: string): bigint {
  const text = typed.trim();
  const withPoint = text.replace(",", ".").replace(/^\./, "0.");
  // Either mark may stand for thousands there. It does not if this wallet would write the amount just so.
  const mayMarkThousands = /^0*[1-9]\d*[.,]\d{3}$/.test(text);
  const isOurSpelling = network.genesis.decimals >= 3 && /\.\d\d[1-9]$/.test(text);
  if (mayMarkThousands && !isOurSpelling)
    throw new Plain(
      `“${text}” can be read in two ways. Write the amount as ${text.replace(/[.,]/, "")}, or with a point and fewer decimals.`,
    );
  return network.parseAmount(withPoint);
}
