# Z57: A payout that a forgotten run paid in another slot is paid again

> 2027-01-02, `5f70f71`. **Fixed.**

## How it showed
A run of two payouts is forgotten with its send log, while a gateway holds it. The operator resumes, the requests are sent again, and they are signed in the other order. Then the old run is certified. One payout was signed a third time, and paid twice.

## The cause
Its old transfer was found while it still held another slot, so that was recorded as `discovered`. Once it had lost its own slot, nothing compared the two: only payouts with a reference of the caller's choice were looked for among discovered ones.

## The fix
Every payout is. It then waits until a second key [resolves it](../../docs/exchanges.md#a-payout-that-may-have-been-paid).

If its new signature wins its slot too, it is still paid twice, since a signature cannot be taken back. That is why [the guide](../../docs/exchanges.md#when-it-halts) says to wait before resuming.

## What it cost
One more indexed query for each run and each cancellation.

## Tests
`a_payout_that_a_forgotten_run_paid_in_another_slot_is_not_paid_again`, in `crates/merchant/tests/service/two_logs.rs`, failed with the fix taken out.

## The independent attack
An independent model read the fix, found nothing, and ran its test on both databases.
