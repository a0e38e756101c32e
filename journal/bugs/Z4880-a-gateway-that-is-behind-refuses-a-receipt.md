# Z4880: A gateway that has missed a roster calls a true receipt invalid

> 2027-01-10, `de08809d`. Rank 2. **Fixed.**

**Found by** [the outside check](../../check/README.md), once it changed keys under load.

**How it showed.** A gateway that was cut off, or had just restarted, was given a receipt of the new committee. It answered 400 `invalid`, which says not to try again.

**The cause.** It gave one answer for every failure to verify, though an unknown committee shows only that one of the two lacks a roster.

**The fix.** That is now 503 `unavailable`. A forger who names such a committee gets the same.

**What it leaves.** A shop that no gateway shows the roster still refuses such a receipt as a bad one, though its message gives the true reason.

**Its test** is in [`gateway/short.rs`](../../crates/cli/tests/gateway/short.rs).
