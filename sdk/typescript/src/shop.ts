// Links that a shop has signed.
//
// Anyone can make a key and sign "Harbor Tea" with it, so a signature alone names nobody. A shop's name is
// therefore its web origin, which only it can serve, and the keys that count are those that it publishes there.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { addressBytes, type Address } from "./address.ts";
import { hex, join, optional, text, decimal, u64, type Decimal, type Hex } from "./bytes.ts";
import { isSigned, isWeak } from "./crypto.ts";
import { demand, LanternError } from "./errors.ts";
import { chunks, NO_REDIRECT } from "./gateways.ts";
import type { Key } from "./key.ts";
import type { Link } from "./link.ts";
import type { Network } from "./network.ts";

const DOMAIN = "lantern/link";
/** Room for a few hundred keys. Whoever wrote the link chose the server, so its answer is bounded. */
const MAX_KEYS_LENGTH = 16 << 10;
/** How long a payer waits for a shop's keys or its word on an invoice. */
const KEYS_PATIENCE_MS = 5000;

/** Where, at its origin, a shop publishes its `ShopKeys`. */
export const SHOP_KEYS_PATH = "/.well-known/lantern-pay.json";

export interface ShopKeys {
  link_keys: Address[];
  /** Whether the shop also says how an invoice stands, when it is asked at the same path with `?reference=`. */
  invoices?: boolean;
}

/** How an invoice stands, by its shop's word and clock. */
export interface Invoice {
  state: "open" | "paid" | "cancelled" | "expired";
  /** What is left to pay, in the smallest unit. */
  due: bigint;
}

/** Why a payment is no longer wanted. */
export type Unwanted = Exclude<Invoice["state"], "open"> | "partly_paid";

const CLOSED = {
  paid: "This invoice has already been paid. Nothing more was paid.",
  cancelled: "The shop has cancelled this invoice. Nothing was paid.",
};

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
  if (!isSignedBy(network, link, await fetchKeys(link.shop.origin))) throw new LanternError("forged");
  return link.shop.origin;
}

/** Asks the shop that `link` names about its invoice. Returns undefined if it is for none, or the shop does not tell. */
export async function askInvoice({ shop, reference, amount }: Link): Promise<Invoice | undefined> {
  return shop && reference && amount !== undefined ? askInvoiceAt(shop.origin, reference) : undefined;
}

export async function askInvoiceAt(origin: string, reference: Hex): Promise<Invoice | undefined> {
  if (!(await fetchKeys(origin)).invoices) return undefined;
  hex(reference, 16);
  return ask(
    `${origin}${SHOP_KEYS_PATH}?reference=${reference}`,
    ({ invoice }: { invoice: { state: Invoice["state"]; due: Decimal } | null }) => {
      if (invoice === null) return undefined;
      decimal(invoice.due, 8);
      demand(
        ["open", "paid", "cancelled", "expired"].includes(invoice.state),
        "the invoice's state is unknown",
      );
      return { state: invoice.state, due: BigInt(invoice.due) };
    },
  );
}

/** Why `amount` must not be paid towards `invoice`, if there is a reason. */
export function whyUnwanted(invoice: Invoice | undefined, amount: bigint): Unwanted | undefined {
  if (invoice?.state !== "open") return invoice?.state;
  return amount > invoice.due ? "partly_paid" : undefined;
}

/** The refusal of a payment that has not been signed. */
export function refusalOf(why: Unwanted): LanternError {
  if (why === "expired" || why === "partly_paid") return new LanternError(why);
  return new LanternError("invoice_closed", { message: CLOSED[why] });
}

function fetchKeys(origin: string): Promise<ShopKeys> {
  return ask(origin + SHOP_KEYS_PATH, (keys: ShopKeys) => {
    keys.link_keys.forEach(addressBytes);
    return keys;
  });
}

function ask<Json, T>(url: string, read: (json: Json) => T): Promise<T> {
  return fetchJson<Json>(url)
    .then(read)
    .catch((cause) => {
      throw new LanternError("shop_unreachable", { cause });
    });
}

async function fetchJson<T>(url: string): Promise<T> {
  const response = await fetch(url, {
    // An open redirect at the shop must not let someone else answer for it.
    ...NO_REDIRECT,
    credentials: "omit",
    cache: "no-store",
    signal: AbortSignal.timeout(KEYS_PATIENCE_MS),
  });
  demand(response.ok, "the shop publishes no keys");

  let body = "";
  for await (const chunk of chunks(response)) {
    body += chunk;
    demand(utf8ToBytes(body).length <= MAX_KEYS_LENGTH, "the answer is too long");
  }
  return JSON.parse(body);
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
