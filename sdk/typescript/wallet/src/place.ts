// Where the owner is in the wallet, across a reload and the browser's Back button.

const CHECKING = "lantern-pay/checking";

/** Gives Back a step to undo, so that it leads home and not out of the wallet. */
export function stepAway(): void {
  if (history.state !== "away") history.pushState("away", "");
}

/** Has a reload offer `link` again, until the payer is `leaving` its screen. */
export function rememberLink(link: string, leaving: AbortSignal): void {
  sessionStorage.setItem(CHECKING, link);
  leaving.addEventListener("abort", forgetLink);
}

export const forgetLink = (): void => sessionStorage.removeItem(CHECKING);

export const rememberedLink = (): string | null => sessionStorage.getItem(CHECKING);
