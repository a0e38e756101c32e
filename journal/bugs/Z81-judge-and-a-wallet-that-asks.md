# Z81: The outside check no longer knows when a restored wallet asks

> 2027-01-02, `693570f`. **Fixed.**

## How it showed

In [the act `indexers-away`](../runs/checks-while-mending.md#after-the-last-fixes), on `adeb3e6`, a restored wallet could not learn what it had paid. It signed nothing, and asked, with exit code 1 and the code `unsure`.
D48 promises just that, but the check counted it against `D49/exit-code`, twice.

## The cause

`asks` in `check/wallet.go` looks for "Nothing new was signed", as any user's script may. `b8e0309` reworded the wallet's messages, and wrote that with a small letter.

## The fix

The three messages have the old sentence again, and the check is unchanged. An independent model played the act again on `41281c3`, and **D49 held**.
[That run](../runs/checks-while-mending.md#two-more-of-41281c3) still broke `D48/after-restore`, since the wallet goes on asking while the indexers have the holes of [K3](K3-every-indexer-is-down.md).

## What it cost

Nothing.

## Tests

`a_wallet_that_is_unsure_says_that_nothing_new_was_signed`, in `crates/client/src/error.rs`.

## The independent attack

A payout that stopped after 4,096 paid rows had the sentence too, so a script would have taken it for one that paid nobody. That is [Z46](Z46-nothing-signed-after-signing.md).
