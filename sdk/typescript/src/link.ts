// Payment links: `lantern:<address>?amount=12.50&reference=…&network=…&label=…&expires=…`.
//
// A link is not signed. Its label is only what its maker chose to say.

import { parseAddress, type Address } from "./address.ts";
import type { Hex } from "./bytes.ts";
import { LanternError } from "./errors.ts";
import type { Network } from "./network.ts";

export interface Link {
  recipient: Address;
  /** In the smallest unit. Without it, the payer chooses. */
  amount?: bigint;
  reference?: Hex;
  label?: string;
  /** When a wallet should no longer pay it, in seconds since the Unix epoch. */
  expires?: number;
}

/** Reads a link, or a bare address. Refuses a link for another network. */
export function parseLink(network: Network, input: string): Link {
  const [, target, query] = /^(?:lantern:)?([^:?]*)(?:\?(.*))?$/is.exec(input.trim()) ?? [];
  if (target === undefined) throw new LanternError("link");
  const parameters = new URLSearchParams(query);
  const field = (name: string, form: RegExp) => {
    const [value, repeat] = parameters.getAll(name);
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
  if (reference) link.reference = reference.toLowerCase();
  const label = field("label", /^/);
  if (label) link.label = label;
  const expires = field("expires", /^\d{1,15}$/);
  if (expires) link.expires = Number(expires);
  return link;
}

export function formatLink(network: Network, { recipient, amount, reference, label, expires }: Link): string {
  const fields = {
    amount: amount && network.formatAmount(amount),
    reference,
    network: network.id,
    label,
    expires,
  };
  const present = Object.entries(fields).filter(([, value]) => value !== undefined);
  return `lantern:${recipient}?${present.map(([name, value]) => `${name}=${encodeURIComponent(`${value}`)}`).join("&")}`;
}

export function hasExpired({ expires }: Link): boolean {
  return expires !== undefined && Date.now() >= expires * 1000;
}
