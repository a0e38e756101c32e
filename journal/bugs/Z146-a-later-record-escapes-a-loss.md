# Z146: A record that comes back after a loss is not in doubt, if the clock was behind

> 2027-01-02, `65a2811`. **Fixed.**

## How it showed
One instance took a payout, and another cancelled it. The second's disk and the database went back, and its clock with them. Once the first had checked in, the payout was shown as pending. The treasury had halted, so it was not sent.

## The cause
[Z108](Z108-a-wrong-clock-hides-a-loss.md) dates a loss by the newest record in the books. A log that is copied back afterwards may bring a newer one.

## The fix
Copying a log back moves that date up to the log's newest invoice or payout (`books/losses.rs`).

## What it cost
If the database is restored again while a loss is still in doubt, records that were made in between are in doubt too.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_record_that_comes_back_after_a_loss_is_in_doubt_too` failed before the fix, on PostgreSQL. It moves the loss's date, and not the clock.

## The independent attack
On both databases, one instance's own log brought back a payout that was dated years ahead, to books from before it. It was in doubt until the resumption. It was found by the attack on Z108.
