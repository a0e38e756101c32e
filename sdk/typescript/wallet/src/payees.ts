// Whom this wallet has paid. It stays in this browser: no recovery phrase brings it back.
//
// A shop's name is kept with the order that it signed, and not with the address. Any shop can sign a link to any
// address, and must not be able to rename it.

import type { Address, Transfer } from "../../src/index.ts";

export type Order = Pick<Transfer, "recipient" | "reference">;

interface Book {
  /** What the owner calls each address. */
  names: Record<Address, string>;
  /** The origin of the shop that signed each order. */
  shops: Record<string, string>;
}

export class Payees {
  readonly #key: string;

  constructor(key: string) {
    this.#key = key;
  }

  /** Read each time, since another tab may have written. */
  get book(): Book {
    return JSON.parse(localStorage.getItem(this.#key) ?? '{"names":{},"shops":{}}');
  }

  rememberShop(order: Order, origin: string): void {
    this.#change(({ shops }) => (shops[orderKey(order)] ??= origin));
  }

  rename(address: Address, name: string): void {
    this.#change(({ names }) => (names[address] = name.trim()));
  }

  #change(change: (book: Book) => unknown): void {
    const { book } = this;
    change(book);
    localStorage.setItem(this.#key, JSON.stringify(book));
  }
}

export const orderKey = ({ recipient, reference }: Order) => `${recipient}/${reference}`;

export const shopOf = (book: Book, order: Order): string | undefined => book.shops[orderKey(order)];

/** A shop's name: its host, in ASCII, so that no letter of another script can pass for one of ours. */
export const hostOf = (origin: string) => new URL(origin).host;

/** Whether a hurried reader could take the shop at `origin` for the other one at `known`. It is only a hint. */
export function resembles(origin: string, known: string): boolean {
  const outline = (text: string) =>
    text
      .replace(/[^a-z0-9]/g, "")
      .replace(/0/g, "o")
      .replace(/[1i]/g, "l")
      .replace(/rn/g, "m")
      .replace(/vv/g, "w");
  // The longest label is the one that people remember: "harbortea" in pay.harbortea.co.uk.
  const labels = new URL(known).hostname.split(".").slice(0, -1);
  const name = outline(labels.sort((a, b) => b.length - a.length)[0] ?? "");
  return origin !== known && name.length > 3 && outline(new URL(origin).hostname).includes(name);
}
