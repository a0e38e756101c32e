# O3: With its disk and its anchor both lost, no documented command brings a validator back

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The operator has the key, the settings and the network folder. `anchor leave --lost` says "there is no store … mount that first".
`recover` says the same. `init`, `anchor enrol` and `validator` all say "see `lantern anchor leave`". That is a circle.
The way out is in no guide: start once with the dead anchor named, so that an empty store is made, stop, and leave.

**Promise.** N12 (those three are all the backup), N8 (`--lost` works with the database gone).

**Cause.** `leave` needs a store (crates/node/src/enrolment.rs:230). `run` refuses another anchor before it makes one (crates/node/src/process.rs:101-102).

**Repeated** 4 of 4.

Control: with the store kept, it votes.

**The tester's idea for a fix.** Let `leave` make an empty store, as `enrol` does.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o3-site-lost.sh) shows it.
