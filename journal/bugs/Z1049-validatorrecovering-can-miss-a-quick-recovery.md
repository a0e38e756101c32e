# Z1049: `ValidatorRecovering` can miss a quick recovery

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A validator starts on an empty disk, and votes 7 s later. If that falls between two scrapes, no alert fires, and the operator never learns that the disk was lost.
With the starts staggered, 2 recoveries of 10 were missed. Two earlier runs, in step with the scrapes, missed 5 of 5 and 0 of 5.

**Promise.** D94.

**Cause.** The gauge is 1 only during the phase `Recovering` (crates/node/src/metrics.rs, `describe`). The shipped scrape is every 10 s.

It needs `prometheus` and `$LANTERN_SRC`. Control: with a peer paused for 30 s, it fires.

**The tester's idea for a fix.** Export the time of the last recovery, and alert on that.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/z1049_recovery_raises_no_alert.sh) shows it. CI does not play that.
