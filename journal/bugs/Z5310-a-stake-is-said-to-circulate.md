# Z5310: A proof of reserves counts a stake as circulating

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A treasury issued 500.00 and bought depth. "All others held" was then 755.00.

**The cause.** That was the supply less the listed accounts.

**The fix.** `prove` also lists the stake of each lane of those accounts, if it exists, and `verify` shows their sum apart. The format is unchanged. The stakes of others still count as theirs.

**What it cost.** `prove` keeps the state in a temporary file beside the proof, and reads it twice. A verifier of 0.3.0 takes a stake for an account that did not sign, and exits with 3.

**Its test** is the one with this id in [`stakes.rs`](../../crates/cli/tests/stakes.rs).
