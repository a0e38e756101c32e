# Z341: A write-off confirms a payout whose rival had the same amount

> 2027-01-08, `635bbfac`. **Open.**

## The cause

It is what is left of [Z340](Z340-paid-without-a-receipt.md). With the receipt gone, a quorum gives only the sum that the account has sent. A rival of the same amount, which the books never saw, leaves the same sum.

## Why it is open

A write-off could instead send every such payout back for approval. But nearly always all were paid, and the operator would have to cancel up to 4,096, each of which would then be shown as never sent.
So it confirms them and halts, with a reason that says what to check. No route yet corrects one that proves unpaid: pay it under a new key.

## Tests

Expected to fail: `a_write_off_does_not_confirm_a_payout_whose_rival_had_the_same_amount`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
