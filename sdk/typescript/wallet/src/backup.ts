// The recovery phrase after the wallet was made: checking the owner's copy, and showing it again.
//
// It is stored under the passphrase, apart from the key, since it also gives every other account.

import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Key, type Address } from "../../src/index.ts";
import { sealBytes, unsealBytes } from "../../src/key.ts";
import { button, card, h, Plain, show, warning, watchScreen } from "./dom.ts";

export const STORED_KEY = "lantern-pay/key";

const sealedName = (address: Address) => `lantern-pay/${address}/phrase`;
const checkedName = (address: Address) => `lantern-pay/${address}/checked`;

/** Seals `phrase`, and returns what stores it. */
export async function sealPhrase(address: Address, phrase: string, passphrase: string): Promise<() => void> {
  const words = phrase.trim().toLowerCase().split(/\s+/).join(" ");
  const sealed = await sealBytes(address, utf8ToBytes(words), passphrase);
  return () => {
    localStorage.setItem(sealedName(address), JSON.stringify(sealed));
    // No screen can show a replaced wallet's phrase, and its key alone may open that.
    for (const name of Object.keys(localStorage))
      if (/^lantern-pay\/\w+\/backup$/.test(name)) localStorage.removeItem(name);
  };
}

/** Moves under the passphrase a phrase that an earlier release stored under a secret of the key. */
export async function resealPhrase(key: Key, passphrase: string): Promise<void> {
  const name = `lantern-pay/${key.address}/backup`;
  const old = localStorage.getItem(name);
  if (!old) return;
  const secret = sha256(hexToBytes(key.sign("lantern/browser-wallet/backup", new Uint8Array())));
  const words = managedNonce(xchacha20poly1305)(secret).decrypt(hexToBytes(old));
  (await sealPhrase(key.address, new TextDecoder().decode(words), passphrase))();
}

export const isChecked = (address: Address): boolean => localStorage.getItem(checkedName(address)) !== null;

export const noteChecked = (address: Address): void => localStorage.setItem(checkedName(address), "");

export const wordList = (phrase: string): HTMLElement =>
  h("ol", { className: "words" }, ...phrase.split(" ").map((word) => h("li", {}, word)));

export const phraseField = (): HTMLTextAreaElement =>
  h("textarea", { rows: 3, autocomplete: "off", autocapitalize: "off", spellcheck: false });

/** The phrase in `typed`. A copy on paper often has its words numbered, and may have them in columns. */
export function phraseIn(typed: string): string {
  const numbered = /(\d+)[.):]?\s*([a-z]+)[,;]?/gi;
  const words = [...typed.matchAll(numbered)].sort((a, b) => Number(a[1]) - Number(b[1]));
  return typed.replace(numbered, "").trim() ? typed : words.map(([, , word]) => word).join(" ");
}

export function showBackup(address: Address, back: () => void): void {
  const [alert, typed] = [warning(), phraseField()];
  const check = () => {
    if (Key.fromPhrase(phraseIn(typed.value)).address !== address)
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
    const phrase = new TextDecoder().decode(await unsealBytes(JSON.parse(sealed), passphrase.value));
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
