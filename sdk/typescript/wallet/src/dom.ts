// The few pieces that every screen is made of. Text only ever enters the page as text, never as markup.

import { LanternError } from "../../src/errors.ts";
import type { Network } from "../../src/network.ts";
import type { Receipt } from "../../src/receipt.ts";

type Child = Node | string | false | undefined;
type Elements = HTMLElementTagNameMap;

export function h<T extends keyof Elements>(
  tag: T,
  properties: Partial<Elements[T]> = {},
  ...children: Child[]
): Elements[T] {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/** Its signal, which `show` returns, aborts when the screen is replaced. */
let onShow = new AbortController();

/** Replaces the screen, and moves the focus to it. */
export function show(screen: HTMLElement, takesFocus = true): AbortSignal {
  onShow.abort();
  onShow = new AbortController();
  document.querySelector("main")!.replaceChildren(screen);
  const field = screen.querySelector<HTMLElement>("input:not([hidden], .optional), textarea");
  if (takesFocus) (field ?? screen.querySelector("h1"))?.focus();
  return onShow.signal;
}

/** Tells whether the screen that is on show now still is. Whatever takes time must ask before it replaces that. */
export function watchScreen(): () => boolean {
  const screen = document.querySelector("main")!.firstChild;
  return () => screen === document.querySelector("main")!.firstChild;
}

export const title = (text: string) => h("h1", { tabIndex: -1 }, text);

export const warning = () => h("p", { className: "alert", role: "alert" });

/** A message for a person, which already says what to do. */
export class Plain extends Error {}

export function explain(error: unknown): string {
  if (error instanceof LanternError || error instanceof Plain) return error.message;
  console.error(error);
  return `Something went wrong (${error}). Reload the page, and look at your activity before you pay again.`;
}

/** A button that runs `action` once at a time, and puts its failure in `alert`. */
export function button(label: string, className: string, action: () => unknown, alert?: HTMLElement) {
  const element = h("button", { className, type: className === "primary" ? "submit" : "button" }, label);
  element.onclick = async (event) => {
    event.preventDefault();
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    alert?.replaceChildren();
    try {
      await action();
    } catch (error) {
      alert?.replaceChildren(explain(error));
    } finally {
      element.ariaBusy = null;
    }
  };
  return element;
}

/** How long a button that decides about money is on show before it works. A press that comes sooner was meant for something else. */
const READING_MS = 1000;

/** What starts that wait again, for each such button. */
const waits = new WeakMap<Element, () => void>();

/** Has `element` work only once it has been in front of the payer for a moment. */
export function unhurried(element: HTMLButtonElement): HTMLButtonElement {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const wait = () => {
    element.disabled = true;
    clearTimeout(timer);
    timer = setTimeout(() => (element.disabled = false), READING_MS);
  };
  waits.set(element, wait);
  // Another window can hide this one, and close just as the payer presses.
  window.onfocus = document.onvisibilitychange = () => {
    for (const button of document.querySelectorAll("button")) waits.get(button)?.();
  };
  wait();
  return element;
}

/** A screen with one purpose. Enter presses its primary button. */
export function card(heading: string, ...children: Child[]): HTMLElement {
  return h("form", { className: "card", onsubmit: () => false }, title(heading), ...children);
}

export function facts(rows: Record<string, Child>): HTMLElement {
  const present = Object.entries(rows).filter(([, value]) => value);
  return h("dl", {}, ...present.flatMap(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]));
}

export function time(ms: number, timeStyle: "short" | "medium" = "short"): string {
  return new Date(ms).toLocaleString(undefined, { dateStyle: "medium", timeStyle });
}

export const short = (address: string) => `${address.slice(0, 7)}…${address.slice(-4)}`;

/** A large amount, with the asset's name set smaller. */
export function money(network: Network, amount: bigint | string): Node[] {
  const { asset } = network.genesis;
  return [new Text(network.formatAmount(amount)), ...(asset ? [h("small", {}, ` ${asset}`)] : [])];
}

export function saveReceipt(receipt: Receipt): void {
  const { sender, sequence } = receipt.inclusion.transfer;
  const href = `data:application/json,${encodeURIComponent(JSON.stringify(receipt, null, 2))}`;
  h("a", { href, download: `receipt-${sender.slice(0, 12)}-${sequence}.json` }).click();
}

/** Names the network in the page's header. */
export function showNetwork({ genesis: { name, test } }: Network): void {
  const textContent = test ? `Test money · ${name}` : name;
  Object.assign(document.getElementById("network")!, { hidden: false, textContent });
}
