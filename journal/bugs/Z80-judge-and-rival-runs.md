# Z80: The outside check reports invented money when one of two rival runs settles

> 2027-01-02, `41281c3`. **Fixed.**

## How it showed

[The act `hoard`](../runs/checks-while-mending.md#after-the-last-fixes) signs two rival runs of 16 for each of 3,000 accounts, and expects all to freeze. On `adeb3e6` one batch of 50 did not.
That broke `P6/frozen-funds`, `P9/ledger`, `D8/paid-twice`, `D14/invented` and `D72/invented`.

## The cause

The fault was the check's. That batch came while validators were short of room. The record has two votes for the runs that pay 11 each time, and none for those that pay 10. The 11s then settled, as an abandoned transfer should.
No client fetched those receipts, so `deduce` in `check/judge.go` had to infer the winners from the sum debited. It could do so for one contested slot of an account, but not for several, and so took none for certified.

## The fix

After its last reads, the check asks for the receipt of every settled slot of a hoarder, and verifies it. Where it still has none, the judge takes one rival from each slot, but only if exactly one such choice makes the sum debited.
Any other sum breaks the same checks as before.

## What it cost

Nothing.

## Tests

In `check/judge_test.go`, `TestTheJudgeInfersWhichRivalRunSettled` was expected to fail, and now must pass. Two more show that the judge still objects to too little, too much, both runs, an ambiguous sum, and a receipt for the run that lost.

`hoard` was played again, and stopped the network as [K9](K9-frozen-accounts-fill-disks.md) says, so nothing was judged at rest. A copy of the act that withholds the rivals of 100 accounts then passed, and fetched the receipts.
With 800 of those taken out of its record, the old judge broke the same five checks as often as it first had, and the new one broke none.

## The independent attack

A reviewing model read the change, took the inference out, and saw its test fail. [The verdict](../replaced-tests.md#the-outside-check-learns-which-rival-run-settled) is that it is as strict.
