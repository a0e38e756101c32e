# Z56: The treasury is said to be whole while it is still learning

> 2027-01-02, `5f70f71`. **Fixed.**

## How it showed
Just after a start, `/v1/treasury` said `halted` or `signing` while the books lacked a transfer. A test then resumed too early, was refused, and hung. Nothing was signed wrongly, since signing looks under the books' lock.

## The cause
The treasury's row was read first. Whether a quorum had answered was looked up afterwards, and that answer could be written in between.

## The fix
It is looked up before the row is read. Answers about pending payouts use the same order.

## What it cost
Nothing.

## Tests
`a_treasury_that_is_learning_is_never_said_to_be_signing`, in `crates/merchant/tests/service/machines.rs`, failed with the old order on both databases.

## The independent attack
An independent model read the fix, found nothing, and ran its test on both databases.
