// The sales of a browser's till. Each tab has its own open sale, and any tab can find any that is unpaid.

import type { Hex, Sale, Till } from "../../src/index.ts";

const keyOf = ({ account, keys }: Till) => `${keys.network.id}/${account}/sale`;

const parse = (json: string | null): Sale | null => JSON.parse(json ?? "null");

/** This tab's sale. A new tab goes on with the last that was opened, since the browser may have crashed. */
export function openSale(till: Till): Sale | null {
  return parse(sessionStorage.getItem(keyOf(till)) ?? localStorage.getItem(keyOf(till)));
}

/** Makes `sale` this tab's. Its customer may have paid, or may yet, so it is kept until it has been taken. */
export function begin(till: Till, sale: Sale): void {
  const json = JSON.stringify(sale);
  localStorage.setItem(`${keyOf(till)}/${sale.reference}`, json);
  localStorage.setItem(keyOf(till), json);
  sessionStorage.setItem(keyOf(till), json);
}

/** Leaves this tab with no sale. */
export function putAside(till: Till): void {
  const own = sessionStorage.getItem(keyOf(till));
  if (own === localStorage.getItem(keyOf(till))) localStorage.removeItem(keyOf(till));
  sessionStorage.setItem(keyOf(till), "null");
}

export function unpaidSale(till: Till, reference: Hex): Sale | null {
  return parse(localStorage.getItem(`${keyOf(till)}/${reference}`));
}

/** The till's own store knows the sale from here on. */
export function noteTaken(till: Till, reference: Hex): void {
  localStorage.removeItem(`${keyOf(till)}/${reference}`);
}
