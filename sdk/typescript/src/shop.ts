// Links that a shop has signed.
//
// Anyone can make a key and sign "Harbor Tea" with it, so a signature alone names nobody. A shop's name is
// therefore its web origin, which only it can serve, and the keys that count are those that it publishes there.

import { addressBytes, type Address } from "./address.ts";
import { hex, join, optional, text, decimal, u64, type Hex } from "./bytes.ts";
import { isSigned, isWeak } from "./crypto.ts";
import { demand, LanternError } from "./errors.ts";
import { chunks } from "./gateways.ts";
import type { Key } from "./key.ts";
import type { Link } from "./link.ts";
import type { Network } from "./network.ts";

const DOMAIN = "lantern/link";
/** Room for a few hundred keys. Whoever wrote the link chose the server, so its answer is bounded. */
const MAX_KEYS_LENGTH = 16 << 10;
/** How long a payer waits for a shop's keys before the link is shown as unchecked. */
const KEYS_PATIENCE_MS = 5000;

/** Where, at its origin, a shop publishes its `ShopKeys`. */
export const SHOP_KEYS_PATH = "/.well-known/lantern-pay.json";

export interface ShopKeys {
  link_keys: Address[];
}

/** A link's claim to come from a shop. It proves nothing until `checkShop` accepts it. */
export interface ShopClaim {
  /** Such as "https://tea.example". */
  origin: string;
  /** The page at that origin for the payer to return to, such as "/orders/42". */
  returnPath?: string;
  signature: Hex;
}

/** Refuses an origin that a person could misread, or that anyone on the path could answer for. */
export function checkClaimForm(network: Network, { origin, returnPath }: Omit<ShopClaim, "signature">): void {
  // Only the canonical spelling passes: no user name, no path, and other scripts as `xn--`.
  const isCanonical = URL.canParse(origin) && new URL(origin).origin === origin;
  const isSecure = origin.startsWith("https://") || (network.genesis.test && origin.startsWith("http://"));
  // Without the slash, `.evil.example` would continue the host's name.
  const staysThere = returnPath === undefined || returnPath.startsWith("/");
  if (!isCanonical || !isSecure || !staysThere) throw new LanternError("link");
}

/** `link`, signed by the shop at `origin`, which must publish the address of `key` at `SHOP_KEYS_PATH`. */
export function signLink(network: Network, key: Key, link: Link, shop: Omit<ShopClaim, "signature">): Link {
  checkClaimForm(network, shop);
  return { ...link, shop: { ...shop, signature: key.sign(DOMAIN, message(network, link, shop)) } };
}

/** Whether one of `keys` signed `link`, exactly as it stands. */
export function isSignedBy(network: Network, link: Link, keys: ShopKeys): boolean {
  const { shop } = link;
  if (!shop) return false;
  const signed = message(network, link, shop);
  return keys.link_keys
    .map(addressBytes)
    .some((key) => !isWeak(key) && isSigned(key, DOMAIN, signed, shop.signature));
}

/**
 * Asks the shop that `link` names for its keys, and returns its origin if one of them signed the link. Returns
 * undefined for a link that names no shop. Fails with `forged` or `shop_unreachable`.
 */
export async function checkShop(network: Network, link: Link): Promise<string | undefined> {
  if (!link.shop) return undefined;
  const keys = await fetchKeys(link.shop.origin).catch((cause) => {
    throw new LanternError("shop_unreachable", { cause });
  });
  if (!isSignedBy(network, link, keys)) throw new LanternError("forged");
  return link.shop.origin;
}

async function fetchKeys(origin: string): Promise<ShopKeys> {
  const response = await fetch(origin + SHOP_KEYS_PATH, {
    // An open redirect at the shop must not let someone else answer for it.
    redirect: "error",
    credentials: "omit",
    cache: "no-store",
    signal: AbortSignal.timeout(KEYS_PATIENCE_MS),
  });
  demand(response.ok, "the shop publishes no keys");

  let body = "";
  for await (const chunk of chunks(response)) {
    body += chunk;
    demand(body.length <= MAX_KEYS_LENGTH, "the answer is too long");
  }
  const keys: ShopKeys = JSON.parse(body);
  keys.link_keys.forEach(addressBytes);
  return keys;
}

function message(network: Network, link: Link, shop: Omit<ShopClaim, "signature">): Uint8Array {
  return network.message(
    join(
      addressBytes(link.recipient),
      optional(link.amount, (amount) => decimal(`${amount}`, 8)),
      optional(link.reference, (reference) => hex(reference, 16)),
      optional(link.label, text),
      optional(link.expires, u64),
      text(shop.origin),
      optional(shop.returnPath, text),
    ),
  );
}
