// Whether a payment has been made already.
//
// Paying, signing offline, sending again, cancelling and the browser wallet all ask this one rule. It is that of
// `crates/wallet-rules`, for a wallet that has no ids, and `docs/wallet-cases.json` holds both to the same answers.

import type { Client } from "./client.ts";
import { LanternError } from "./errors.ts";
import type { Network } from "./network.ts";
import type { Outbox } from "./outbox.ts";
import { Known } from "./rules.ts";
import type { Statement } from "./statement.ts";
import { NO_REFERENCE, referenceOf, type Transfer } from "./transfer.ts";
import type { Sent, View } from "./view.ts";
import type { Shop } from "./wanted.ts";

export const MAY_BE_HELD =
  "If another copy of this wallet was asked to pay this, that payment may still go through, from money that is held. " +
  "Nothing new was paid. Pay it only if no other copy was.";

export const MAY_PREDATE =
  "The network was founded again, and this wallet cannot tell whether this was paid before that. Nothing new was paid. " +
  "Check with the recipient.";

/** Whether an order may be from an earlier network. A `shop` that signed its link for this one says itself if that is due. */
export const mayPredate = async (network: Network, outbox: Outbox, shop?: Shop): Promise<boolean> =>
  network.isFoundedAgain && !shop && !(await outbox.hasOnlyNewOrders());

const MAY_BE_PAID =
  "This transfer can never be paid, but the wallet cannot tell whether another pays the same order. " +
  "Try again in a moment, or check with the recipient before you pay another way.";

type Contents = Pick<Transfer, "recipient" | "amount" | "reference">;

/** A payment that a wallet is asked about. With `again`, its payer means one more of the same. */
export type Asked = Contents & { again?: boolean };

/** Whether `asked` is to be paid once. A reference names one order, so the shop takes any such transfer for it. */
export const isOrder = ({ reference, again }: Asked): boolean => reference !== NO_REFERENCE && !again;

export const looksTheSame = (a: Contents, b: Contents): boolean =>
  a.recipient === b.recipient && a.amount === b.amount && referenceOf(a) === referenceOf(b);

/** Whether it is proved that a transfer never moves money. */
export const isDead = (sent: Sent): sent is Sent & { state: "beaten" | "cancelled" } =>
  sent.state === "beaten" || sent.state === "cancelled";

/** Whether `earlier` is that payment, may be it, or is not. Only this wallet's own have a `madeAt`. */
export function likeness(asked: Asked, earlier: Sent): "same" | "alike" | "other" {
  if (isDead(earlier) || !looksTheSame(asked, earlier.transfer)) return "other";
  if (isOrder(asked)) return "same";
  return earlier.madeAt === undefined ? "alike" : "other";
}

/** Brings the rule every transfer that could count. */
export class Payments {
  readonly #outbox: Outbox;
  readonly #statement: Statement;
  readonly #view: View;

  constructor(outbox: Outbox, statement: Statement, view: View) {
    this.#outbox = outbox;
    this.#statement = statement;
    this.#view = view;
  }

  /** The transfer that has paid `asked`, or else one that may yet. It needs no network. */
  async earlier(asked: Asked): Promise<Sent | undefined> {
    if (!isOrder(asked)) return undefined;
    const same = await this.#like(asked, 0);
    // One that is held may have been paid again, with consent.
    return same.find(({ state }) => state === "confirmed") ?? same[0];
  }

  /**
   * How the payment ended whose transfer has `ended` so. If that is dead, another copy of the key may have paid it in
   * a later slot. Every copy signs the same call-off, so not even one of those rules that out. This sends nothing.
   */
  async review(client: Client, ended: Sent): Promise<Sent> {
    const { sequence } = ended.transfer;
    if (!isDead(ended) || referenceOf(ended.transfer) === NO_REFERENCE) return ended;
    const hasAll = await this.#view
      .read(client)
      .then((balance) => this.#view.recallAll(client, balance, sequence))
      .catch((error) => (error instanceof LanternError ? false : Promise.reject(error)));

    const instead = await this.#instead(ended.transfer);
    if (instead === "unsure" || !(instead || hasAll))
      throw new LanternError("unsure", { message: MAY_BE_PAID });
    return instead ?? ended;
  }

  /** `sent`, with what that review would say if nothing has happened since the last read. It needs no network. */
  async withOrder(sent: Sent): Promise<Sent> {
    if (!isDead(sent) || referenceOf(sent.transfer) === NO_REFERENCE) return sent;
    const instead = await this.#instead(sent.transfer);
    return instead ? { ...sent, order: instead === "unsure" ? instead : "paid" } : sent;
  }

  /** The transfer that has paid what the `dead` one was for. */
  async #instead(dead: Transfer): Promise<Sent | "unsure" | undefined> {
    const { sequence, amount } = dead;
    const claim = await this.#outbox.claimAt(sequence);
    const asked = { ...dead, again: claim?.till?.again };
    // This comes first, since a receipt may arrive at any moment.
    const lacksSome =
      !this.#view.hasReadPast(sequence) || (await this.#view.lacking(this.#view.top, sequence)).length > 0;
    const like = await this.#like(asked, sequence);
    const paid = like.find((it) => it.state === "confirmed" && likeness(asked, it) === "same");
    // An earlier release did not store `again`. It was an order's if what paid it is known to be.
    if (paid && claim?.till && asked.again === undefined) {
      const other = await this.#outbox.claimAt(paid.transfer.sequence);
      if (other?.till?.again !== false) return "unsure";
    }
    const isUnsure = lacksSome || like.length > 0 || this.#view.mayHide(BigInt(amount), sequence);
    return paid ?? (isUnsure ? "unsure" : undefined);
  }

  /** The transfers that are `asked`, or may be, from the slot `from` on. */
  async #like(asked: Asked, from: number): Promise<Sent[]> {
    const signed = [
      ...(await this.#outbox.claims()),
      ...(await this.#outbox.known()).all(),
      ...[...(await this.#statement.sent()).values()].map(({ inclusion }) => inclusion.transfer),
    ];
    const distinct = new Known(signed.filter((it) => it.sequence >= from && looksTheSame(asked, it)));
    return (await this.#view.states(distinct.all())).filter((it) => likeness(asked, it) !== "other");
  }
}
