// The recovery phrase after the wallet was made: checking the owner's copy, and showing it again.
//
// It is stored under a secret that only the key can make, so it is as safe as the sealed key.

import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Key, type Address } from "../../src/index.ts";
import { button, card, h, Plain, show, warning, watchScreen } from "./dom.ts";

export const STORED_KEY = "lantern-pay/key";

const sealedName = (address: Address) => `lantern-pay/${address}/backup`;
const checkedName = (address: Address) => `lantern-pay/${address}/checked`;

/** Ed25519 always gives the same signature, and nothing else is signed in this domain. */
const cipherOf = (key: Key) =>
  managedNonce(xchacha20poly1305)(
    sha256(hexToBytes(key.sign("lantern/browser-wallet/backup", new Uint8Array()))),
  );

export function keepPhrase(key: Key, phrase: string): void {
  const words = phrase.trim().toLowerCase().split(/\s+/).join(" ");
  localStorage.setItem(sealedName(key.address), bytesToHex(cipherOf(key).encrypt(utf8ToBytes(words))));
}

export const isChecked = (address: Address): boolean => localStorage.getItem(checkedName(address)) !== null;

export const noteChecked = (address: Address): void => localStorage.setItem(checkedName(address), "");

export const wordList = (phrase: string): HTMLElement =>
  h("ol", { className: "words" }, ...phrase.split(" ").map((word) => h("li", {}, word)));

export const phraseField = (): HTMLTextAreaElement =>
  h("textarea", { rows: 3, autocomplete: "off", autocapitalize: "off", spellcheck: false });

export function showBackup(address: Address, back: () => void): void {
  const [alert, typed] = [warning(), phraseField()];
  const check = () => {
    if (Key.fromPhrase(typed.value).address !== address)
      throw new Plain("These words are for another wallet.");
    noteChecked(address);
    show(
      card(
        "Your copy is right",
        h("p", {}, "Keep it where only you can find it."),
        button("Done", "primary", back),
      ),
    );
  };
  show(
    card(
      "Check your recovery phrase",
      h("label", {}, "Type the words that you wrote down", typed),
      alert,
      button("Check", "primary", check, alert),
      button("Show the words again", "", () => reveal(address, () => showBackup(address, back))),
      button("Back", "quiet", back),
    ),
  );
}

function reveal(address: Address, back: () => void): void {
  const [alert, passphrase] = [warning(), h("input", { type: "password", autocomplete: "current-password" })];
  const open = async () => {
    const sealed = localStorage.getItem(sealedName(address));
    if (!sealed)
      throw new Plain(
        "This browser did not keep the words. If you have lost them, move your money to a new wallet.",
      );
    const isOnShow = watchScreen();
    const key = await Key.unseal(JSON.parse(localStorage.getItem(STORED_KEY)!), passphrase.value);
    const phrase = new TextDecoder().decode(cipherOf(key).decrypt(hexToBytes(sealed)));
    const caution = h("p", {}, "Whoever has these words has your money.");
    if (isOnShow())
      show(card("Your recovery phrase", caution, wordList(phrase), button("Hide", "primary", back)));
  };
  show(
    card(
      "Show the words",
      h("label", {}, "Passphrase", passphrase),
      alert,
      button("Show", "primary", open, alert),
      button("Back", "quiet", back),
    ),
  );
}
