// Whether a shop still wants a payment.
//
// An invoice can close at any time, so its shop is asked before a payment is signed, and again before each send. What
// that takes is stored with the claim, since a later call may bring no link.

import type { Client } from "./client.ts";
import { hasCode, LanternError } from "./errors.ts";
import { parseLink } from "./link.ts";
import { askInvoiceAt, checkShop, whyUnwanted, type Unwanted } from "./shop.ts";
import { within } from "./time.ts";
import { NO_REFERENCE, referenceOf, type Transfer } from "./transfer.ts";

/** The shop to ask about a payment. */
export interface Shop {
  origin: string;
  /** The link as the shop signed it. It must still publish the key. */
  link?: string;
  /** Whether the payer goes ahead if the shop does not answer. */
  isOptional?: boolean;
}

export const UNWANTED: Record<Unwanted, string> = {
  expired: "Its link has expired.",
  cancelled: "The shop has cancelled its invoice.",
  paid: "The shop says that its invoice has been paid, perhaps by this very payment.",
  partly_paid: "The shop says that less than this is still due.",
};

/** Why `shop` no longer wants this, if it does not. Fails with `forged` or `shop_unreachable`. */
export function askShop(
  client: Client,
  { origin, link, isOptional }: Shop,
  { amount, reference }: Pick<Transfer, "amount" | "reference">,
): Promise<Unwanted | undefined> {
  const ask = async () => {
    const signed = link === undefined ? undefined : parseLink(client.network, link);
    // A link with no amount, such as a deposit's, is for no invoice.
    const isInvoice = referenceOf({ reference }) !== NO_REFERENCE && (!signed || signed.amount !== undefined);
    const [, invoice] = await Promise.all([
      signed && checkShop(client.network, signed),
      isInvoice ? askInvoiceAt(origin, reference) : undefined,
    ]);
    return whyUnwanted(invoice, BigInt(amount));
  };
  const answer = within(client.leftMs / (isOptional ? 3 : 1), undefined, (signal) => {
    const waited = client.timed(Infinity, signal).rest(client.leftMs);
    return Promise.race([ask(), waited.then(() => Promise.reject(new LanternError("shop_unreachable")))]);
  });
  return answer.catch((error) =>
    isOptional && hasCode(error, "shop_unreachable") ? undefined : Promise.reject(error),
  );
}
