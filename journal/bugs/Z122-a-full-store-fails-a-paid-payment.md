# Z122: TypeScript reports a failure for a payment that it has a receipt for

> 2027-01-02, `bf02e51`. **Fixed.**

## How it showed
A store had room for a payment's claim, and none for its receipt. `pay` verified the receipt, and then threw the store's error. The SDK's guide did not list that among the errors after which money may have moved.

## The cause
The receipt was stored before it was returned, and a failure to store it ended the call.

## The fix
`pay` returns the receipt. The claim is stored, so a repeat asks for the receipt again, and pays nothing. The guide now says what any other error of the store means.
The Rust SDK says `Outbox` in this case, and its guide already says that the payment may have been signed.

## What it cost
Until the receipt is stored, `history` calls that payment `unproved`.

## Tests
"a payment is not reported as failed because its receipt cannot be stored", in `late-receipts.test.ts`, failed before the fix.

## The independent attack
It found [Z125](Z125-a-full-store-spins.md): the failure was also ignored while the wallet caught up, which could then spin.
