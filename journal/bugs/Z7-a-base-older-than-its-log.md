# Z7: A copy of a running store could recover without a confirmed payment

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

In the simulator, a validator got back a store whose `base` was from before it installed a checkpoint, and whose log was from after. A tool that copies a running store file by file can make that.
The copy was declared, as the runbook says. The validator recovered, lacked a payment that all the others had settled, and voted for its rival.

## The cause

A recovery keeps what the old disk has, and that includes its cursors in its peers' feeds. Those had passed transfers that only the later checkpoint held, so nobody was asked for them.

## The fix

The log already notes each checkpoint that was installed. [A start](../../crates/validator-rules/src/restore.rs) that meets a later one than its `base` takes the store for damaged, and so recovers from an empty one.

## What it cost

Nothing.

## Tests

`a_copy_whose_base_is_older_than_its_log_is_damaged`, in `traps/reboots.rs`, failed before the fix. The same log loads on its own `base`.
A real validator of `8379158` did not notice such a store. With the fix it did, recovered, and ended with every payment. That run is not in CI.

## The independent attack

An independent model tore a copy the other way, with a `base` that is newer than its log. It had lost a lock, but recovered that and every payment, declared or not: `a_copy_whose_base_is_newer_than_its_log_recovers_its_locks`.
Such a copy can also lose a parked entry that its cursors have passed. By reading, it gets that or its lock back, since an honest voter lists an entry only after all that it needs.
Also by reading, a log that does not reach its `base`, or has a gap between segments, counts as damage, and a missing blob is fetched again.

A second reviewing model paired a `base` and a log from random moments, 300 times in the simulator, across installs, reboots and pruning. Of those copies 194 counted as damaged. The other 106 loaded, declared or not, and each had every payment when it joined.
