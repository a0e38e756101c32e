# A7: `/ready` says `voting` while a slow clock makes the validator refuse every batch

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** The clock is set 30 s back. Twenty seconds later a fresh batch gets `Early`. `/ready` is 200 with `voting`, and `lantern_validator_voting` is 1.
- **Promise.** D32 (`/ready` is 200 only while it votes). The same fault with a fence in the future was mended as Z281.
- **Cause.** `crates/node/src/admin.rs:114` looks only at the fence. The rules know their peers' clocks (`replica/clocks.rs`), and do not pass that on.
- **Repeats.** 3 of 3.
- **Control.** With the clock left alone, it votes.
- **The tester's idea for a fix.** Answer 503 when `f + 1` peers' clocks are more than Δ ahead.
It needs libfaketime.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/a7-ready-on-a-slow-clock.py) shows it.
