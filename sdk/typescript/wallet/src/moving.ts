// Leaving a stolen key: a new wallet takes its place in this browser, and keeps the old key only to sweep its account.
//
// The new key is stored before any money moves, and the old one before that. So a move that is cut short goes on at the next unlock.

import { Key, MOVE_WARNING, newPhrase, type Address, type Moved, type SealedKey } from "../../src/index.ts";
import type { Account } from "./account.ts";
import { button, card, explain, facts, h, show, warning } from "./dom.ts";
import { backUp, seal } from "./unlock.ts";

const formerName = (address: Address) => `lantern-pay/${address}/former`;

/** Former keys are sealed under this, so that they open whenever `key` does. */
const secretOf = (key: Key) => key.sign("lantern/browser-wallet/former", new Uint8Array());

const sealedFormer = (address: Address): SealedKey[] =>
  JSON.parse(localStorage.getItem(formerName(address)) ?? "[]");

/** The addresses that the wallet at `address` has left. */
export const formerAddresses = (address: Address): Address[] => sealedFormer(address).map((it) => it.address);

export async function formerKeys(key: Key): Promise<Key[]> {
  const keys = [];
  for (const sealed of sealedFormer(key.address)) keys.push(await Key.unseal(sealed, secretOf(key)));
  return keys;
}

/** Seals `old`, and the keys that it had left, for `next`. Returns what stores them. */
export async function sealFormer(old: Key, next: Key): Promise<() => void> {
  const sealed: SealedKey[] = [];
  for (const key of [old, ...(await formerKeys(old))]) sealed.push(await key.seal(secretOf(next)));
  return () => localStorage.setItem(formerName(next.address), JSON.stringify(sealed));
}

export function offerMove(account: Account, back: () => void): void {
  const [alert, passphrase] = [warning(), h("input", { type: "password", autocomplete: "new-password" })];
  const make = async () => {
    const phrase = newPhrase(12);
    const key = Key.fromPhrase(phrase);
    const stores = [await seal(key, phrase, passphrase.value), await account.sealFor(key)].reverse();
    const go = async () => {
      for (const store of stores) store();
      await move(account, key.address);
    };
    show(backUp(phrase, go));
  };
  show(
    card(
      "Move to a new key",
      h(
        "p",
        {},
        "Whoever has your key or your recovery phrase can spend your money, so move it first. This makes a new wallet, with a new address and a new phrase, and moves everything there.",
      ),
      h("label", {}, "New passphrase", passphrase),
      alert,
      button("Make the new wallet", "primary", make, alert),
      button("Back", "quiet", back),
    ),
  );
}

async function move(account: Account, to: Address): Promise<void> {
  const { network } = account;
  const open = () => location.reload();
  const done = ({ amount, left, holds }: Moved) => {
    const stays = holds.reduce((sum, hold) => sum + hold.amount, left);
    return card(
      amount > 0n ? "Your money has moved" : "There was nothing more to move",
      facts({
        Moved: network.formatMoney(amount),
        "Cannot be moved yet": stays > 0n && network.formatMoney(stays),
        "New address": to,
      }),
      h("p", { className: "note" }, MOVE_WARNING),
      h("p", {}, "The new wallet sweeps the old address whenever it is open in this browser."),
      button("Open the new wallet", "primary", open),
    );
  };
  const failed = (error: unknown) =>
    card(
      "Your money may not have moved",
      h("p", { role: "alert" }, explain(error)),
      h("p", {}, "A thief can still take it. The new wallet keeps trying while it is open in this browser."),
      button("Try again", "primary", () => move(account, to)),
      button("Open the new wallet", "quiet", open),
    );
  // Every other screen is the old wallet's.
  const screen = await account.wallet.moveAll(to).then(done, failed);
  const signal = show(screen);
  addEventListener("popstate", open, { signal });
  addEventListener("hashchange", open, { signal });
}
