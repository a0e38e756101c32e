# Z80: The outside check reports invented money when one of two rival runs settles

> 2027-01-02, `693570f`. **Open.**

## How it showed

[The act `hoard`](../runs/checks-while-mending.md#after-the-last-fixes) signs two rival runs of 16 for each of 3,000 accounts, and expects all to freeze. On `adeb3e6` one batch of 50 did not.
That broke `P6/frozen-funds`, `P9/ledger`, `D8/paid-twice`, `D14/invented` and `D72/invented`.

## The cause

The fault is the check's. That batch came while validators were short of room. The record has two votes for the runs that pay 11 each time, and none for those that pay 10. The 11s then settled, as an abandoned transfer should.
All five honest validators hold 16 transfers and 176 debited for each account, and the recipient has 50 times that.

No client fetched those receipts, so `deduce` in `check/judge.go` must infer the winners from the sum debited. It can do so for one contested slot of an account, but not for several, and so took none for certified.
A copy of the record without the 800 rivals that lost breaks none of the five. That is a diagnosis and no pass: the receipts themselves were not seen.

## The fix

None yet: it was found after the last change to the code. The check should fetch the receipt of each contested slot that has settled.

## What it cost

Nothing.

## Tests

`TestTheJudgeInfersWhichRivalRunSettled`, in `check/judge_test.go`, is expected to fail.
