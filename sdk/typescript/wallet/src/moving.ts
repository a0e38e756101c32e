// Leaving a stolen key: a new wallet takes its place in this browser, and keeps the old key only to sweep its account.
//
// The new key is stored before any money moves, and the old one before that. So a move that is cut short goes on at the next unlock.

import {
  Key,
  MOVE_WARNING,
  newPhrase,
  type Address,
  type Moved,
  type SealedKey,
  type Transfer,
} from "../../src/index.ts";
import { isSame } from "../../src/transfer.ts";
import type { Account } from "./account.ts";
import { button, card, explain, facts, h, show, warning } from "./dom.ts";
import { news } from "./notices.ts";
import { backUp, isReplaced, seal } from "./unlock.ts";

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
      // The stored key may by now be the only one that reaches the money.
      if (isReplaced(account.wallet.address)) return location.reload();
      for (const store of stores) store();
      account.stopTrying();
      await move(
        account,
        key.address,
        account.pending.map(({ transfer }) => transfer),
      );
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
      account.pending.length > 0 &&
        h(
          "p",
          { className: "note" },
          "A payment that has timed out is cancelled first, unless it has gone through.",
        ),
      h("label", {}, "New passphrase", passphrase),
      alert,
      button("Make the new wallet", "primary", make, alert),
      button("Back", "quiet", back),
    ),
  );
}

/** `pending` are the payments whose end the new wallet will not show. */
async function move(account: Account, to: Address, pending: Transfer[]): Promise<void> {
  const { network } = account;
  const open = () => location.reload();
  const done = async ({ left, holds }: Moved) => {
    await account.loadActivity();
    // An earlier try may have gone through meanwhile.
    const amount = account.activity
      .filter(({ state, transfer }) => state === "confirmed" && transfer.recipient === to)
      .reduce((sum, { transfer }) => sum + BigInt(transfer.amount), 0n);
    const ends = account.activity.filter(({ transfer }) => pending.some((it) => isSame(it, transfer)));
    const stays = holds.reduce((sum, hold) => sum + hold.amount, left);
    return card(
      amount > 0n ? "Your money has moved" : "There was nothing more to move",
      facts({
        Moved: network.formatMoney(amount),
        "Cannot be moved yet": stays > 0n && network.formatMoney(stays),
        "New address": to,
      }),
      ...ends.map((it) => h("p", { className: "note" }, news(account, it))),
      h("p", { className: "note" }, MOVE_WARNING),
      h("p", {}, "The new wallet sweeps the old address whenever it is open in this browser."),
      button("Open the new wallet", "primary", open),
    );
  };
  const failed = (error: unknown) =>
    card(
      "Your money may not have moved",
      h("p", { className: "alert", role: "alert" }, explain(error)),
      h("p", {}, "A thief can still take it. The new wallet keeps trying while it is open in this browser."),
      button("Try again", "primary", () => move(account, to, pending)),
      button("Open the new wallet", "quiet", open),
    );
  show(await account.wallet.moveAll(to).then(done).catch(failed));
}
