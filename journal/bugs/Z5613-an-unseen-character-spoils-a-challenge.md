# Z5613: An unseen character spoils a challenge

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester that tried other projects' kinds of fault.

**How it showed.** A challenge from a file with CRLF was signed with its CR, and the auditor read "control is NOT proved".

**The cause.** The text was hashed as it came.

**The fix.** Both ends drop unseen characters, compose accents, and make each run of white space one space. `verify` also takes signatures on the very bytes, which 0.3.0 made.

**What it cost.** A verifier of 0.3.0 refuses a new signature on a text that this changes.

**Its test** is the one with this id in [`reserves.rs`](../../crates/client/tests/sdk/reserves.rs).
