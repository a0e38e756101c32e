# F15: The cursor "oldest" gives a false gap in Python

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Validators have pruned their logs. A new account is then paid once. A subscriber from "oldest" is shown that payment, and a gap.

**Promise.** D40, N92 and R1.

**Cause.** `crates/client/src/client/payments.rs:99` checks gaps only if there is no cursor. Rust and `lantern watch --cursor oldest` share that line, and were not run.

**Repeats.** 3 of 3 runs. **Control.** Python with no cursor, and TypeScript from "oldest", show no gap.

**The tester's idea for a fix.** Treat "oldest" as no cursor.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f15_oldest_gives_a_false_gap.py) shows it. CI does not play that.
