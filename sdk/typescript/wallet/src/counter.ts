// The code that a payer shows a till: a short receipt, or a signed transfer.

import { LanternError, type Hex, type Payment, type Receipt } from "../../src/index.ts";
import type { Account } from "./account.ts";
import { qrCode } from "./code.ts";
import { button, card, h, Plain, show, watchScreen } from "./dom.ts";

/** Where the last till's reference and keys are kept, so that a reload does not lose them. */
const LAST_TILL = "last-till";

/** Notes the `keys` of a `link`, and says whether it has any: whether a till will scan the answer. */
export function noteTill(link: string, reference?: Hex): boolean {
  const hints = /[?&]keys=([\w-]+)/.exec(link)?.[1];
  if (hints && reference) sessionStorage.setItem(LAST_TILL, `${reference} ${hints}`);
  return !!hints && !!reference;
}

/** The last till's keys, if its sale had this `reference`. */
export function keysOfTill(reference: Hex): string | undefined {
  const [last, hints] = sessionStorage.getItem(LAST_TILL)?.split(" ") ?? [];
  return last === reference ? hints : undefined;
}

/** Signs `payment` for a till to send. One that is signed already gives the same code. */
export async function showSignedCode(account: Account, payment: Payment, leave: () => void): Promise<void> {
  const code = await account.wallet.signOffline(payment);
  await account.loadActivity();
  const meaning =
    "The till sends this payment for you. If it does not, connect and cancel the payment before you pay another way.";
  showCode(code, meaning, leave);
}

export async function showShortReceipt(account: Account, receipt: Receipt, leave: () => void): Promise<void> {
  const isOnShow = watchScreen();
  const code = await account
    .shorten(receipt, keysOfTill(receipt.inclusion.transfer.reference))
    .catch((error) => {
      const message =
        "You have paid, but the network has not made the code. Check your connection, then try again.";
      throw error instanceof LanternError ? new Plain(message) : error;
    });
  if (isOnShow()) showCode(code, "You have paid. This proves it, even to a till with no connection.", leave);
}

function showCode(code: string, meaning: string, leave: () => void): void {
  const picture = qrCode(code, "A QR code for the till", "code dense");
  show(card("Show this to the till", picture, h("p", {}, meaning), button("Done", "primary", leave)));
}
