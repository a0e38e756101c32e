// The code that a payer shows a till: a short receipt, or a signed transfer.

import { LanternError, type Hex, type Payment, type Receipt } from "../../src/index.ts";
import { sleep } from "../../src/time.ts";
import type { Account } from "./account.ts";
import { qrCode } from "./code.ts";
import { button, card, h, show, watchScreen } from "./dom.ts";

/** Where the last till's reference and keys are kept, so that a reload does not lose them. */
const LAST_TILL = "last-till";
/** How long a payer at a counter is left with no code at all. */
const QUEUE_MS = 3000;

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

/** Shows the short receipt. Until the network has made that, it shows the signed transfer, which a till can look up. */
export async function showShortReceipt(account: Account, receipt: Receipt, leave: () => void): Promise<void> {
  let isOnShow = watchScreen();
  const making = account
    .shorten(receipt, keysOfTill(receipt.inclusion.transfer.reference))
    .catch((error) => (error instanceof LanternError ? undefined : Promise.reject(error)));
  if (!(await Promise.race([making, sleep(QUEUE_MS)])) && isOnShow()) {
    const meaning =
      "You have paid, and this cannot pay twice. The till needs a connection to check this code, since the network has not made one that works without.";
    const retry = button("Try for a code that needs no connection", "", () =>
      showShortReceipt(account, receipt, leave),
    );
    showCode(account.codeOfPaid(receipt), meaning, leave, retry);
    isOnShow = watchScreen();
  }
  const code = await making;
  if (code && isOnShow())
    showCode(code, "You have paid. This proves it, even to a till with no connection.", leave);
}

function showCode(code: string, meaning: string, leave: () => void, extra?: HTMLElement): void {
  const picture = qrCode(code, "A QR code for the till", "code dense");
  show(card("Show this to the till", picture, h("p", {}, meaning), extra, button("Done", "primary", leave)));
}
