// The screens that end with a key. The key and its phrase are only ever stored sealed.

import { Key, newPhrase, type Address, type SealedKey } from "../../src/index.ts";
import {
  noteChecked,
  phraseField,
  phraseIn,
  resealPhrase,
  sealPhrase,
  STORED_KEY,
  wordList,
} from "./backup.ts";
import { button, card, h, Plain, show, warning } from "./dom.ts";

type Done = (key: Key) => void;

export function obtainKey(): Promise<Key> {
  return new Promise(start);
}

const storedKey = (): SealedKey | null => JSON.parse(localStorage.getItem(STORED_KEY) ?? "null");

/** Whether another key has taken the place of `address` in this browser. */
export const isReplaced = (address: Address): boolean => (storedKey()?.address ?? address) !== address;

function start(done: Done): void {
  const stored = storedKey();
  show(stored ? unlock(stored, done) : create(done));
}

function unlock(sealed: SealedKey, done: Done): HTMLElement {
  const [alert, passphrase] = [warning(), h("input", { type: "password", autocomplete: "current-password" })];
  const open = async () => {
    const typed = passphrase.value;
    // Another tab may have moved to a new key since this screen was shown.
    const key = await Key.unseal(storedKey() ?? sealed, typed);
    // A full disk must not lock the owner out. The next unlock tries again.
    await resealPhrase(key, typed).catch(() => {});
    done(key);
  };
  return card(
    "Welcome back",
    h("label", {}, "Passphrase", passphrase),
    alert,
    button("Unlock", "primary", open, alert),
    button("Restore from a recovery phrase", "quiet", () => show(restore(done))),
  );
}

function create(done: Done): HTMLElement {
  const [alert, passphrase] = [warning(), h("input", { type: "password", autocomplete: "new-password" })];
  const make = async () => {
    const phrase = newPhrase(12);
    const key = Key.fromPhrase(phrase);
    const store = await seal(key, phrase, passphrase.value);
    // Stored only after the phrase was seen, so that no wallet exists without its backup.
    show(backUp(phrase, () => keep(store, key, done)));
  };
  return card(
    "Make a wallet",
    h("p", {}, "Your key stays in this browser, locked with a passphrase of eight characters or more."),
    h("label", {}, "Passphrase", passphrase),
    alert,
    button("Create wallet", "primary", make, alert),
    button("Restore from a recovery phrase", "quiet", () => show(restore(done))),
  );
}

export function backUp(phrase: string, next: () => void): HTMLElement {
  return card(
    "Your recovery phrase",
    h(
      "p",
      {},
      "Write these words down, in order. They are the only way back in if you lose this browser or your passphrase. Whoever has them has your money.",
    ),
    wordList(phrase),
    button("I have written them down", "primary", next),
  );
}

function restore(done: Done): HTMLElement {
  const [alert, passphrase] = [warning(), h("input", { type: "password", autocomplete: "new-password" })];
  const phrase = phraseField();
  const submit = async () => {
    const words = phraseIn(phrase.value);
    const key = Key.fromPhrase(words);
    noteChecked(key.address);
    keep(await seal(key, words, passphrase.value), key, done);
  };
  return card(
    "Restore a wallet",
    h(
      "p",
      {},
      "If two copies pay at the same moment, the money for one payment can be held, perhaps for good.",
    ),
    h(
      "p",
      { className: "note" },
      "If the old copy shows a payment as pending, let it finish there. One that no validator accepted cannot be found from here, yet it can still go through, or collide with your next payment. If the old copy is gone, choose “I have lost a device” afterwards.",
    ),
    h("label", {}, "Recovery phrase", phrase),
    h("label", {}, "New passphrase", passphrase),
    alert,
    button("Restore", "primary", submit, alert),
    button("Back", "quiet", () => start(done)),
  );
}

/** Seals both secrets, and returns what stores them. */
export async function seal(key: Key, phrase: string, passphrase: string): Promise<() => void> {
  if (passphrase.length < 8) throw new Plain("Choose a passphrase of eight characters or more.");
  const sealed = await key.seal(passphrase);
  const storePhrase = await sealPhrase(key.address, phrase, passphrase);
  return () => {
    localStorage.setItem(STORED_KEY, JSON.stringify(sealed));
    storePhrase();
  };
}

function keep(store: () => void, key: Key, done: Done): void {
  const other = storedKey();
  const question = `This replaces the wallet ${other?.address} in this browser. Only its own recovery phrase can bring it back. Go on?`;
  if (other && other.address !== key.address && !confirm(question)) {
    start(done);
    return;
  }
  store();
  // Asks the browser not to evict the outbox when its disk is full.
  void navigator.storage?.persist();
  done(key);
}
