# Z107: An absence that is called across a pause spares a wait that is needed

> 2027-01-02, `51f564e`. **Fixed.**

## How it showed
An instance was paused in the write that called the other absent. It then signed without waiting. Yet the other could have come back, undone that write and cancelled the payout, before a revert of the database's memory brought the write back.

## The cause
The absence went into the log before its commit, and so before the other could have seen it.

## The fix
The log gets only an absence that the books already had when a later write began (`books/absences.rs`). That write first awaits the other, if this instance has been away.

## What it cost
One more write for each absence.

## Tests
In `crates/merchant/tests/service/machines.rs`, `an_absence_that_was_called_across_a_pause_spares_no_wait` sent the payout before the fix. It reverts no real machine.

## The independent attack
It was read for a pause at each step of the two writes, and for a revert to before, between and after them. Nothing was found. With real processes, two instances were restarted in turn, rebooted, restored and failed over, and lost nothing. That found [Z111](Z111-two-reboots-halt.md). No real memory was reverted.
The bug was found by the attack on [Z102](Z102-the-survivor-needs-the-operator.md).
