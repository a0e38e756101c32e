# O20: `lantern status` says "4 of 4 validators vote" when none can

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** After a mass reboot on fast clocks (W65), every `/ready` says `fenced`. `lantern status` says "4 of 4 validators vote … can lose 1 more", and the gateway's `/ready` is 200.
The gateway learns better from a payment that fails. `status --direct` never does. The runbook itself works: `lantern recover` on each, in turn.

**Promise.** D94 (one that cannot vote is never a failure to spare), D81.

**Cause.** Only the admin port knows of the fence (crates/node/src/admin.rs:102-105, 133). The status on the wire says `Voting`.

**Repeated** 4 of 4.

Control: on right clocks, it pays.

**The tester's idea for a fix.** Report a fenced validator as not voting on the wire too.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o20-status-counts-fenced-validators.sh) shows it.
