// Every failure is a LanternError: a code for programs, and a message that tells a person what to do.

const MESSAGES = {
  invalid: "This does not verify. Do not rely on it.",
  address: "This is not a Lantern Pay address, or it is mistyped. Copy it again from its owner.",
  unspendable:
    "No key can sign for this address, so nobody could ever spend the money. Nothing was paid. Ask its " +
    "owner for the address again.",
  amount: "This is not an amount that can be paid.",
  link: "This is not a payment link, or part of it is missing. Copy it again.",
  expired: "This payment link has expired. Nothing was paid. Ask for a new one.",
  invoice_closed: "The shop no longer takes payments for this invoice. Nothing was paid.",
  partly_paid:
    "Part of this invoice has been paid. Nothing more was paid. Ask the shop for a link for the rest.",
  foreign_network:
    "This payment link is for another network. Nothing was paid. Use a wallet on that network.",
  forged:
    "This link names a shop that did not sign it, so it is forged or altered. Nothing was paid. Ask the shop for a new one.",
  shop_unreachable:
    "The shop that this link names could not be asked whether it signed it, and still wants it. Nothing was paid. Try again in a moment.",
  phrase: "This is not a valid recovery phrase. Check the spelling and the order of the words.",
  passphrase: "That passphrase is wrong. Try again, or restore the wallet from its recovery phrase.",
  insufficient_funds: "There is not enough in this wallet. Nothing was paid. Add funds, then try again.",
  unopened: "This is too little to open the recipient's account. Nothing was paid. Send more.",
  depth_costs_more: "That depth costs more than was agreed. Nothing was paid.",
  unreachable: "The network cannot be reached. Nothing was lost. Check your connection, then try again.",
  no_history: "The indexer cannot be reached, or is busy. Try again in a moment.",
  too_large:
    "No gateway has room for this feed's accounts. Follow fewer, list more gateways, or get a token.",
  not_found: "No gateway has this receipt. It may not exist yet, or may no longer be kept.",
  pending:
    "This payment is not confirmed yet, but it can still go through, so do not pay again. Only this " +
    "wallet is sure to hold it: keep the wallet, and finish or cancel the payment there.",
  receipt_expired:
    "This payment is no longer pending, but no gateway or indexer has shown its receipt. Do not pay again: " +
    "ask the recipient.",
  unsure:
    "This wallet lacks some of the account's past payments, so it cannot tell whether this was paid before. " +
    "Nothing new was paid. Try again in a moment, or check with the recipient.",
  blocked: "An earlier payment has to finish first. Nothing new was paid. Try again later.",
  beaten: "Another wallet with the same key paid at the same moment. This payment did not happen.",
  cancelled: "This payment was cancelled. Nothing was paid.",
  unknown_key:
    "This short receipt was altered, or needs a key that this till has not saved. Hand nothing over for it.",
  wrong_sale: "This payment is for another sale, shop or amount. Hand nothing over for it.",
  reused: "This payment has been used already. Hand nothing over for it again.",

  contested:
    "This account is frozen: its key signed two payments with one sequence number, as can happen when it " +
    "is used in two wallets. It cannot send until one of them is confirmed, or a wallet thaws it. " +
    "Either may still go through.",
} as const;

/** What went wrong. Only after `pending` and `contested` can the payment still happen. After `receipt_expired` it may have. */
export type ErrorCode = keyof typeof MESSAGES;

export class LanternError extends Error {
  override readonly name = "LanternError";
  readonly code: ErrorCode;

  constructor(code: ErrorCode, options: { message?: string; cause?: unknown } = {}) {
    super(options.message ?? MESSAGES[code], { cause: options.cause });
    this.code = code;
  }
}

/** Whether `error` is a LanternError with one of `codes`. */
export function hasCode(error: unknown, ...codes: ErrorCode[]): error is LanternError {
  return error instanceof LanternError && codes.includes(error.code);
}

/** Refuses input that can never be valid. */
export function demand(condition: unknown, reason: string): asserts condition {
  if (!condition) throw new LanternError("invalid", { message: `This does not verify: ${reason}.` });
}

/** Runs `verify` on JSON from a stranger, where even a missing field just means "invalid". */
export function judge<T>(verify: () => T): T {
  try {
    return verify();
  } catch (cause) {
    throw hasCode(cause, "invalid") ? cause : new LanternError("invalid", { cause });
  }
}
