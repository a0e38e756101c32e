// Which transfers a wallet may sign.
//
// No secret guards the store, so what it holds is nobody's word. The key signs only what a caller of this wallet has named,
// and what the rules have given in this process. Anything else is sent only with a signature that was stored with it.

import type { Hex } from "./bytes.ts";
import type { Client } from "./client.ts";
import { hasCode, LanternError } from "./errors.ts";
import type { Key } from "./key.ts";
import type { Network } from "./network.ts";
import type { Outbox } from "./outbox.ts";
import { Signing, type OutsideSigner } from "./signing.ts";
import {
  isSame,
  signTransfer,
  transferId,
  verifyTransfer,
  type SignedTransfer,
  type Transfer,
} from "./transfer.ts";

export const UNSIGNED =
  "is in this wallet's store with no signature: its signer failed, an earlier release left it, or the store was " +
  "tampered with. If it is yours, send it again. Otherwise cancel it.";

export class Signatures {
  readonly address: string;
  readonly #network: Network;
  readonly #key: Key | OutsideSigner;
  readonly #signing: Signing;
  readonly #outbox: Outbox;
  /** The ids of the transfers that a caller has named, or the rules have given. */
  readonly #named = new Set<string>();
  /** Those whose stored signatures are right, by id. */
  readonly #checked = new Map<string, SignedTransfer>();

  constructor(network: Network, key: Key | OutsideSigner, outbox: Outbox) {
    this.address = key.address;
    this.#network = network;
    this.#key = key;
    this.#signing = new Signing(key);
    this.#outbox = outbox;
  }

  /** Takes a caller's word that `transfer` is to be paid. */
  name(transfer: Transfer): void {
    this.#named.add(transferId(transfer));
  }

  /** Makes a claim, which is given its signature if the key is at hand. That is dropped unless the claim wins its slot. */
  async claim(transfer: Transfer, make: (signature?: Hex) => Promise<boolean>): Promise<boolean> {
    const signed = this.#signAtHand(transfer);
    const hasWon = await make(signed?.signature);
    if (hasWon && signed) this.#checked.set(transferId(transfer), signed);
    return hasWon;
  }

  /**
   * Stores the opening, refund or call-off that the rules have just given, unless another process has signed one for its slot.
   * Returns the one that may be sent. A row that nobody is proved to have signed is passed over.
   */
  async undertake(transfer: Transfer): Promise<Transfer> {
    const upkeep = { ...transfer, signature: this.#signAtHand(transfer)?.signature };
    for (let attempt = 0; ; attempt++) {
      const stored = await this.#outbox.undertake(upkeep, attempt);
      if (isSame(stored, transfer)) this.name(transfer);
      if (await this.isGenuine(stored)) return stored;
    }
  }

  /** Whether `transfer` may be sent. */
  async isGenuine(transfer: Transfer): Promise<boolean> {
    return this.#named.has(transferId(transfer)) || (await this.#stored(transfer)) !== undefined;
  }

  /** Fails with `pending` unless it has a right signature within the client's time. */
  async sign(client: Client, transfer: Transfer): Promise<SignedTransfer> {
    const stored = await this.#stored(transfer);
    if (stored) return stored;
    if (!(await this.isGenuine(transfer)))
      throw new LanternError("pending", { message: `A payment ${UNSIGNED}` });
    const signed = await this.#signing.sign(client, transfer);
    // A full disk must not stop the payment. Without this, another process only has to ask for it again.
    await this.#outbox.keepSignature(signed).catch(() => {});
    this.#checked.set(transferId(transfer), signed);
    return signed;
  }

  /** Drops what it has of a transfer that has its receipt. */
  forget(transfer: Transfer): void {
    this.#named.delete(transferId(transfer));
    this.#checked.delete(transferId(transfer));
    this.#signing.forget(transfer);
  }

  #signAtHand(transfer: Transfer): SignedTransfer | undefined {
    return "signBytes" in this.#key ? undefined : signTransfer(this.#network, this.#key, transfer);
  }

  async #stored(transfer: Transfer): Promise<SignedTransfer | undefined> {
    const id = transferId(transfer);
    if (!this.#checked.has(id))
      for (const signature of await this.#outbox.signaturesOf(transfer))
        try {
          this.#checked.set(id, {
            transfer: verifyTransfer(this.#network, { transfer, signature }),
            signature,
          });
          break;
        } catch (error) {
          if (!hasCode(error, "invalid")) throw error;
        }
    return this.#checked.get(id);
  }
}
