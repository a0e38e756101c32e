// A till at a counter with poor signal. It takes a short receipt with no connection, or sends a phone's signed transfer.
//
// Each sale has a new random reference, so nothing that paid for another sale, here or at any till, can pay for it. The
// store lets one writer create a name, so no crash or second tab takes a sale twice.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { parseAddress, type Address } from "./address.ts";
import type { Decimal, Hex } from "./bytes.ts";
import { splitKeys } from "./carried-keys.ts";
import type { Client } from "./client.ts";
import { isTransferCode, parseTransferCode } from "./code.ts";
import { hasCode, LanternError } from "./errors.ts";
import { formatLink } from "./link.ts";
import { checkAmount } from "./network.ts";
import type { Store } from "./outbox.ts";
import type { Receipt } from "./receipt.ts";
import { ShortKeys } from "./short-keys.ts";
import { fetchShortKeys } from "./shorten.ts";
import { isSame, verifyTransfer, type SignedTransfer, type Transfer } from "./transfer.ts";

const UNCONFIRMED =
  "This payment is not confirmed, so hand nothing over. It may still go through: check the till's connection, and scan it again.";

const LOST = "Its payer has cancelled this payment, or made another in its place. Hand nothing over for it.";
const TO_ITSELF = "This payment is from the shop to itself. Hand nothing over for it.";

/** One sale. It is JSON, so it can be kept across a restart. */
export interface Sale {
  reference: Hex;
  amount: Decimal;
  /** What to show the payer. */
  link: string;
}

export class Till {
  /** Who is paid. */
  readonly account: Address;
  readonly keys: ShortKeys;
  readonly #client: Client;
  readonly #store: Store;
  readonly #sold: string;

  private constructor(client: Client, account: Address, store: Store, keys: ShortKeys) {
    this.account = account;
    this.keys = keys;
    this.#client = client;
    this.#store = store;
    this.#sold = `${client.network.id}/${account}/sold`;
  }

  /** It needs no secret key and no connection. */
  static async open(client: Client, account: Address, store: Store): Promise<Till> {
    return new Till(client, parseAddress(account), store, await ShortKeys.open(client.network, store));
  }

  /** Saves the validators' short keys. Call it before the first sale, and again whenever there is a connection. */
  saveKeys(): Promise<void> {
    return fetchShortKeys(this.#client, this.keys);
  }

  /** Begins a sale. */
  sell(amount: bigint): Sale {
    const reference = bytesToHex(randomBytes(16));
    const terms = { recipient: this.account, amount: checkAmount(amount), reference };
    const link = `${formatLink(this.#client.network, terms)}&keys=${this.keys.hints(reference)}`;
    return { reference, amount: `${amount}`, link };
  }

  /** Takes what was scanned from the payer's phone. It succeeds once for a sale, and only if that is paid for good. */
  async take(sale: Sale, scanned: string): Promise<Transfer> {
    const { code, keys } = splitKeys(scanned);
    await this.keys.learn(keys);
    const signed = isTransferCode(code) && parseTransferCode(code);
    const transfer = signed ? verifyTransfer(this.#client.network, signed) : this.keys.verify(code).transfer;
    const { recipient, reference, amount } = transfer;
    if (recipient === this.account && (await this.paid(transfer)))
      throw await this.#refuseAnother(transfer, !signed);
    if (recipient !== this.account || reference !== sale.reference || amount !== sale.amount)
      throw new LanternError("wrong_sale");
    if (transfer.sender === recipient) throw new LanternError("wrong_sale", { message: TO_ITSELF });

    const proof = signed && { receipt: await this.#confirm(signed) };
    const record = { transfer, takenAt: Date.now(), code: code.trim(), ...proof };
    if (!(await this.#store.create(this.#sold, reference, record)))
      throw await this.#refuseAnother(transfer, true);
    return transfer;
  }

  /** The transfer that it took for a sale, if it has taken one. */
  async paid({ reference }: Pick<Sale, "reference">): Promise<Transfer | undefined> {
    return (await this.#record(reference))?.transfer;
  }

  /** When it took that, by its own clock. Release 0.2.0 did not note it. */
  async takenAt({ reference }: Pick<Sale, "reference">): Promise<number | undefined> {
    return (await this.#record(reference))?.takenAt;
  }

  async #record(reference: Hex) {
    return (await this.#store.read(this.#sold, reference)) as
      { transfer: Transfer; takenAt?: number } | undefined;
  }

  /** The refusal of `transfer`, whose sale has been taken: for that very transfer, or for another customer's. */
  async #refuseAnother(transfer: Transfer, isFinal: boolean): Promise<LanternError> {
    if (isSame((await this.paid(transfer))!, transfer)) return new LanternError("reused");
    const money = `${this.#client.network.formatMoney(transfer.amount)} to ${transfer.sender}`;
    const message = isFinal
      ? `This sale has been paid twice, and this is the second payment. Hand nothing over for it, and refund ${money}.`
      : `Another payment has paid this sale, so the till has not sent this one. Its payer should cancel it. If it has gone through, refund ${money}.`;
    return new LanternError("reused", { message });
  }

  async #confirm(signed: SignedTransfer): Promise<Receipt> {
    const receipt = await this.#client.decide(signed).catch((cause) => {
      const isOpen = hasCode(cause, "pending", "contested", "receipt_expired");
      throw isOpen ? new LanternError(cause.code, { message: UNCONFIRMED, cause }) : cause;
    });
    // The receipt is the slot's, and the payer may have given that to another transfer.
    if (!isSame(receipt.inclusion.transfer, signed.transfer))
      throw new LanternError("beaten", { message: LOST });
    // If the payer has split the votes and the gateway hides the certificate, only this receipt can bring the money.
    await this.#client.deliver(receipt).catch((cause) => {
      throw new LanternError("pending", { message: UNCONFIRMED, cause });
    });
    return receipt;
  }
}
