// The code that a payer shows a till: a short receipt, or a signed transfer.

import { LanternError, type Hex, type Payment, type Receipt } from "../../src/index.ts";
import { sleep } from "../../src/time.ts";
import type { Account } from "./account.ts";
import { qrCode } from "./code.ts";
import { button, card, h, show, warning, watchScreen } from "./dom.ts";

/** Where the last till's reference and keys are kept, so that a reload does not lose them. */
const LAST_TILL = "last-till";
/** How long a payer at a counter is left with no code at all. */
const QUEUE_MS = 3000;

const PROOF = "You have paid. This proves it, even to a till with no connection.";
const STAND_IN = "You have paid, and this cannot pay twice. The till needs a connection to check this code.";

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
  const hints = keysOfTill(receipt.inclusion.transfer.reference);
  let isOnShow = watchScreen();
  const offer = (code: string) => isOnShow() && showCode(code, PROOF, leave);
  const making = account
    .shorten(receipt, hints)
    .catch((error) => (error instanceof LanternError ? undefined : Promise.reject(error)));

  if (!(await Promise.race([making, sleep(QUEUE_MS)])) && isOnShow()) {
    const alert = warning();
    // Not every till reads carried keys, so they never replace a code that a connected one can use, unless the payer asks.
    const retry = async () => offer(await account.shortenWithKeys(receipt, hints));
    showCode(
      account.codeOfPaid(receipt),
      STAND_IN,
      leave,
      alert,
      button("The till has no connection", "", retry, alert),
    );
    isOnShow = watchScreen();
  }
  const code = await making;
  if (code) offer(code);
}

function showCode(code: string, meaning: string, leave: () => void, ...extra: HTMLElement[]): void {
  const picture = qrCode(code, "A QR code for the till", "code dense");
  show(
    card("Show this to the till", picture, h("p", {}, meaning), ...extra, button("Done", "primary", leave)),
  );
}
