# Z108: A clock that is behind hides a loss

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
A machine booted from a snapshot, with a clock that was behind its newest records. A payout that had been cancelled since the snapshot was shown as pending.

## The cause
Only records from before the loss was noticed are in doubt, and that moment was read from the clock.

## The fix
It is no earlier than the newest invoice or payout in the books (`books/losses.rs`).

## What it cost
Two queries for each loss. If a clock was once far ahead, new records are in doubt too, for as long as old ones are.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_clock_that_went_back_with_the_disk_hides_no_loss` failed before the fix. It moves the record, and not the clock.

## The independent attack
With two instances it found [Z146](Z146-a-later-record-escapes-a-loss.md). It was found by the attack on [Z105](Z105-another-halt-hides-a-loss.md).
