# O16: `lantern trust` says that the next start counts the disk, and it does not

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** An anchored validator is moved beside a dark peer. Its operator vouches before the first start. `trust` exits with 0. The validator stays `doubting`, and payments stay stopped.
A second `trust` works. `/ready` and `lantern status` give a false reason, "its machine has booted". They give the same after an emptied row, with no reboot.

**Promise.** D115 (`lantern trust` ends a doubt), N11 (the true reason).

**Cause.** The word names the log's end (crates/node/src/process.rs:72). The claim of the row appends a record first (crates/node/src/anchor.rs:116), so crates/validator-rules/src/witness.rs:82 no longer matches.

**Repeated** 4 of 4.

Control: with one start before `trust`, it votes.

**The tester's idea for a fix.** Have `trust` refuse on a copy, and say to start once first. Or carry the word over the claim.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o16-trust-has-no-effect.sh) shows it.
