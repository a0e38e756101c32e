# C7: TypeScript says "Nothing was paid" of a payment that was

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
`payLink`, repeated for a paid link, threw `shop_unreachable`, `forged` or `expired`. `pay` threw `blocked` when the pending transfer was this very order.

## The cause
Those refusals came before the search for an earlier payment.

## The fix
They now come only once the wallet knows that the payment is new. The browser wallet searches first too, and if it cannot tell, it says so. The command already had this order. The guide now says "not by this call" of `blocked` and `unreachable`.

## What it cost
An expired or forged link is refused only after a read.

## Tests
`repeats.test.ts`, and the restored wallet in `browser.test.ts`. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
In the random histories on [C2's page](C2-a-link-is-paid-twice.md), one link in five had expired. None that had been paid was refused as `expired`.
