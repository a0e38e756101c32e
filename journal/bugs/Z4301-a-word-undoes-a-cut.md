# Z4301: `trust --alone` undoes the recovery of a log that was cut

> 2027-01-10, `644998cf`. Rank 2. **Fixed.**

A model found it, by reading version 2.

**How it showed.** `lantern recover` cut a damaged log, after a reboot. `lantern trust --alone` then made the store a doubter with a word, though the product itself knew that votes were gone.

**The cause.** A cut logged only a suspicion, as `recover` does for a whole store, and `--alone` may undo that. Only a start that made the cut itself called the loss certain, and only in memory at first.

**The fix.** A cut also logs `Cut`, in the same step, and that loss is certain. A store that is still at version 6 cannot hold that record, so one that `recover` cut before version 2 opened still rests on its operator's word being true.

**Tests.** `no_word_undoes_the_recovery_of_a_log_that_was_cut`, in `cli/tests/validator/disks.rs`.
