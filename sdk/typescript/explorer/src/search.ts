// What was typed into the one search box. Each kind of name has a length of its own.

import { parseLink } from "../../src/link.ts";
import { parseAddress } from "../../src/address.ts";
import { parseShortReceipt } from "../../src/code.ts";
import { judge } from "../../src/errors.ts";
import type { Network } from "../../src/network.ts";
import { verifyReceipt } from "../../src/receipt.ts";
import { transferId } from "../../src/transfer.ts";
import { Plain } from "../../wallet/src/dom.ts";

const HELP =
  "Search for an address (lp1…), a payment's id (64 hex digits), a reference (32), a payment link, a receipt, or an address, a slash and a sequence number.";

export function routeFor(network: Network, input: string): string {
  const text = input.trim();
  if (text.startsWith("{"))
    return `#/payment/${transferId(judge(() => verifyReceipt(network, JSON.parse(text))))}`;
  // It only names the payment, whose own page verifies the full receipt.
  if (text.startsWith("lpr1:")) return `#/payment/${transferId(parseShortReceipt(text).settled.transfer)}`;
  if (/^[0-9a-f]{64}$/i.test(text)) return `#/payment/${text.toLowerCase()}`;
  if (/^0{32}$/.test(text)) throw new Plain("A reference of all zeros means that a payment has none.");
  if (/^[0-9a-f]{32}$/i.test(text)) return `#/reference/${text.toLowerCase()}`;

  const [, sender, sequence] = /^(lp1\w+)\s*[/-]\s*(\d{1,16})$/i.exec(text) ?? [];
  if (sender) return `#/payment/${parseAddress(sender)}/${sequence}`;

  if (!/^lp1|lantern(:|%3a)/i.test(text)) throw new Plain(HELP);
  const { recipient, reference } = parseLink(network, text);
  return reference ? `#/reference/${reference}` : `#/account/${recipient}`;
}
