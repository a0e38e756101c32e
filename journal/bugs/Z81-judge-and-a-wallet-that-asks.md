# Z81: The outside check no longer knows when a restored wallet asks

> 2027-01-02, `693570f`. **Open.**

## How it showed

In [the act `indexers-away`](../runs/checks-while-mending.md#after-the-last-fixes), on `adeb3e6`, a restored wallet could not learn what it had paid. It signed nothing, and asked, with exit code 1 and the code `unsure`.
D48 promises just that, but the check counted it against `D49/exit-code`, twice.

## The cause

The fault is the check's. `asks` in `check/wallet.go` looks for "Nothing new was signed". Since `b8e0309` the wallet writes that with a small letter. So any run in which a restored wallet asks will fail. No other run has met it.

## The fix

None yet: it was found after the last change to the code. `asks` should go by the code `unsure`. That act will still break `D48/after-restore`, since the wallet goes on asking while the indexers have the holes of [K3](K3-every-indexer-is-down.md).

## What it cost

Nothing.

## Tests

`TestTheJudgeKnowsWhenARestoredWalletAsks`, in `check/judge_test.go`, is expected to fail.
