// Payment links: `lantern:<address>?amount=12.50&reference=…&network=…&label=…&expires=…`.
//
// Unless a shop has signed a link (shop.ts), its label is only what its maker chose to say.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { parseAddress, type Address } from "./address.ts";
import type { Hex } from "./bytes.ts";
import { LanternError } from "./errors.ts";
import type { Network } from "./network.ts";
import { checkClaimForm, type ShopClaim } from "./shop.ts";
import { NO_REFERENCE, referenceOf } from "./transfer.ts";

export interface Link {
  recipient: Address;
  /** In the smallest unit. Without it, the payer chooses. */
  amount?: bigint;
  reference?: Hex;
  label?: string;
  /** When a wallet should no longer pay it, in seconds since the Unix epoch. */
  expires?: number;
  /** Who claims to have made the link. */
  shop?: ShopClaim;
}

/** Reads a link, a browser wallet's address that ends in one, or a bare address. Refuses a link for another network. */
export function parseLink(network: Network, input: string): Link {
  const [, target, query = ""] = /^(?:(?:web\+)?lantern:)?([^:?]*)(?:\?(.*))?$/is.exec(unwrap(input)) ?? [];
  if (target === undefined) throw new LanternError("link");
  // Left to itself, this drops a second `?`, and Node's misreads letters outside ASCII beside a broken escape.
  const percent = (text: string) => bytesToHex(utf8ToBytes(text)).replace(/../g, "%$&");
  const parameters = new URLSearchParams(`&${query.replace(/[^\0-\x7f]+/g, percent)}`);
  // Any other name may be a known one that was garbled, and to ignore that would drop one of the link's terms.
  if ([...parameters].some(([name]) => !/^(amp;)?[\w.-]+$/i.test(name))) throw new LanternError("link");
  const field = (name: string, form: RegExp) => {
    // A scanner may give capitals, and a web page's source has `&amp;`.
    const spelling = new RegExp(`^(amp;)?${name}$`, "i");
    const [value, repeat] = [...parameters].filter(([it]) => spelling.test(it)).map(([, it]) => it);
    if (repeat !== undefined || (value !== undefined && !form.test(value))) throw new LanternError("link");
    return value;
  };

  const link: Link = { recipient: parseAddress(target) };
  const id = field("network", /^[0-9a-f]{64}$/i);
  // This comes before the amount, whose decimals are the network's.
  if (id !== undefined && id.toLowerCase() !== network.id) throw new LanternError("foreign_network");
  const amount = field("amount", /^[\d.]+$/);
  if (amount) link.amount = network.parseAmount(amount);
  const reference = field("reference", /^[0-9a-f]{32}$/i);
  checkReference(reference);
  if (reference) link.reference = reference.toLowerCase();
  const label = field("label", /^/);
  if (label !== undefined) link.label = label;
  const expires = field("expires", /^\d{1,15}$/);
  if (expires) link.expires = Number(expires);

  const origin = field("shop", /^/);
  const signature = field("signature", /^[0-9a-f]{128}$/i)?.toLowerCase();
  if (origin === undefined && signature === undefined) return link;
  if (origin === undefined || signature === undefined) throw new LanternError("link");
  const returnPath = field("return", /^/);
  link.shop = { origin, signature, ...(returnPath === undefined ? {} : { returnPath }) };
  checkClaimForm(network, link.shop);
  return link;
}

/** A browser hands a link to the wallet that registered for it escaped, at the end of the wallet's address. */
function unwrap(input: string): string {
  const bare = input.trim().replace(/^https?:[^#]*#/i, "");
  if (!/^(web%2b|web\+)?lantern%3a/i.test(bare)) return bare;
  try {
    return decodeURIComponent(bare);
  } catch (cause) {
    throw new LanternError("link", { cause });
  }
}

export function formatLink(network: Network, link: Link): string {
  const { recipient, amount, reference, label, expires, shop } = link;
  checkReference(reference);
  const fields = {
    amount: amount && network.formatAmount(amount),
    reference,
    network: network.id,
    label,
    expires,
    shop: shop?.origin,
    return: shop?.returnPath,
    signature: shop?.signature,
  };
  const present = Object.entries(fields).filter(([, value]) => value !== undefined);
  return `lantern:${recipient}?${present.map(([name, value]) => `${name}=${encodeURIComponent(`${value}`)}`).join("&")}`;
}

/** A reference of zeros names no order, so its link would be paid each time that it was opened. */
function checkReference(reference?: Hex): void {
  const message = "A payment link's reference cannot be all zeros. Ask the shop for another link.";
  if (reference !== undefined && referenceOf({ reference }) === NO_REFERENCE)
    throw new LanternError("link", { message });
}

export function hasExpired({ expires }: Link): boolean {
  return expires !== undefined && Date.now() >= expires * 1000;
}
