# Z49: `lantern finish` reports a failure while a payment is pending

> 2027-01-02, `247a73a`. **Fixed.**

## How it showed
An independent model compared the guides' exit codes and error codes with the code. With a payment pending and no gateway in reach, `finish` said `unanswered`, which exits with 1. The guide promises 75.

## The cause
It begins with a read, and passed on that read's error.

## The fix
`Wallet::finish` says `pending` if the outbox still holds such a row.

The rest of that audit was by reading: the command's exit codes, both SDKs' tables of errors, and the codes and statuses that the guides give for the gateway and the merchant service. The wallets' guide left out three things, which it now says.
A payout may have paid rows whatever its code. A `history` that could not be checked exits with 3. Exit code 2 prints no JSON.
The advice for a beaten payment was to pay it under a new id, although the other copy might yet pay it. It now says to let that copy stop, and to repeat the command first.

## What it cost
Nothing.

## Tests
`a_finish_that_reaches_nobody_says_whether_anything_is_pending`, in `client/tests/sdk/copies.rs`, failed before the fix.

## The independent attack
A second reviewing model read the fix and ran its test, and found nothing.
