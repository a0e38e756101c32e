// Getting a transfer signed, by a key that is at hand or by one that stays in a keystore.
//
// Only a transfer that the outbox holds durably comes here. So a signer that signs and then fails, or answers late, has
// signed nothing that the wallet could forget. Its signatures may vary, since they are no part of a transfer's id.

import { bytesToHex } from "@noble/hashes/utils.js";
import { toAddress, type Address } from "./address.ts";
import type { Client } from "./client.ts";
import { LanternError } from "./errors.ts";
import type { Key } from "./key.ts";
import type { Network } from "./network.ts";
import { bytesToSign, signTransfer, transferId, verifyTransfer } from "./transfer.ts";
import type { SignedTransfer, Transfer } from "./transfer.ts";

/** Signs with a key that the wallet never sees. */
export interface OutsideSigner {
  readonly address: Address;
  /** The 64 bytes of a plain Ed25519 signature. It may wait for a person. */
  signBytes(bytes: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}

/** The signer for an Ed25519 pair of WebCrypto's. Its private half need not be extractable. */
export async function webCryptoSigner({ publicKey, privateKey }: CryptoKeyPair): Promise<OutsideSigner> {
  if (privateKey.algorithm.name !== "Ed25519")
    throw new LanternError("invalid", { message: "This is not an Ed25519 key." });
  return {
    address: toAddress(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey))),
    signBytes: async (bytes) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, bytes)),
  };
}

export class Signing {
  readonly address: Address;
  readonly #key: Key | OutsideSigner;
  /** What the signer has signed or is signing, by id, so that nobody is prompted twice. */
  readonly #asked = new Map<string, Promise<SignedTransfer>>();

  constructor(key: Key | OutsideSigner) {
    this.address = key.address;
    this.#key = key;
  }

  /** Fails with `pending` unless it has a right signature within the client's time. */
  async sign(client: Client, transfer: Transfer): Promise<SignedTransfer> {
    const id = transferId(transfer);
    if (!("signBytes" in this.#key)) {
      const signed =
        this.#asked.get(id) ?? Promise.resolve(signTransfer(client.network, this.#key, transfer));
      this.#asked.set(id, signed);
      return signed;
    }

    const asked = this.#asked.get(id) ?? ask(client.network, this.#key, transfer);
    this.#asked.set(id, asked);
    const stop = new AbortController();
    const late = client.timed(Infinity, stop.signal).rest(Math.ceil(client.leftMs) + 1);
    try {
      const signed = await Promise.race([asked, late]);
      if (!signed || client.leftMs === 0) throw new Error("The signer has not answered in time.");
      return signed;
    } catch (cause) {
      // It may never answer, so the next call asks again, unless it has by then.
      this.#asked.delete(id);
      asked.then(
        () => this.#asked.set(id, asked),
        () => {},
      );
      throw new LanternError("pending", { cause, message: UNSIGNED });
    } finally {
      stop.abort();
    }
  }

  /** Drops the signature of a transfer that has its receipt. */
  forget(transfer: Transfer): void {
    this.#asked.delete(transferId(transfer));
  }
}

async function ask(network: Network, signer: OutsideSigner, transfer: Transfer): Promise<SignedTransfer> {
  const signature = bytesToHex(await signer.signBytes(bytesToSign(network, transfer).slice()));
  return { transfer: verifyTransfer(network, { transfer, signature }), signature };
}

const UNSIGNED =
  "The signer has not signed this payment, or its answer was lost. It can still go through, so do not pay again. " +
  "Try it again, or cancel it.";
