# C2: A restored wallet pays an invoice twice

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After a restore, with no indexer in reach, a link for 10.00 moved 20.00. The command only logged a warning, and the TypeScript SDK said nothing.

## The cause
Both paid while they could not see all that the key had sent. The Rust SDK looked only if its caller thought of calling `review`. The browser wallet took a press of Pay, beside a warning, for the payer's word.

## The fix
All four now sign nothing, and say `unsure`, while a settled slot's transfer is unknown. In Rust, `pay`, `pay_all` and `sign` review by themselves. The word that overrides it is `--not-paid-before`, `Wallet::not_paid_before`, `notPaidBefore`, or a check box. Buying depth needs no such word, since a read shows what is lacking.

## What it cost
A restored wallet with no indexer needs that word for every named payment. In Rust, each new named payment counts the outbox's rows.

## Tests
`a_link_is_not_paid_again_while_the_indexer_is_down`, in `cli/tests/restoring.rs`; `a_restored_wallet_signs_no_named_payment_without_the_callers_word`, in `client/tests/sdk/wallet.rs`; `repeats.test.ts`; and the restored wallet in `browser.test.ts`. Outside testing's cases for the command and TypeScript failed before the fix, and passed after it.

## The independent attack
With the review taken out of the Rust wallet, its test of the caller's word failed. A list in another order was still paid twice: see [Z41](Z41-a-list-in-another-order.md).

With real processes, `8fbde3f` paid an id, a link and a payout, pruned, and restored a second folder. The new command upgraded both folders and a backup, paid nothing twice, and paid a new id with no indexer in reach.

By reading, an indexer that once gives a cursor that skips a transfer is never asked for it again. The wallet then stays `unsure` until it is given another indexer.

TypeScript held in 93 random histories of 16 links each, against the fake ledger. Each began in a store that the SDK of `8fbde3f` wrote, and went on with crashes, restores, old copies, pruned receipts, and indexers that were absent or left a payment out.
In Chromium, a link was on show while a restored wallet paid it. Pay then said that it could not tell while the indexer lagged, and showed that receipt once it had caught up.
