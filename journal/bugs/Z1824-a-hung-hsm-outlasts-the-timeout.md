# Z1824: while its HSM hung, a command ignored its timeout

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** `pay --timeout 5` was silent for 30 s, and then paid.

**Cause.** The login ran on the command's thread, with no limit.

**Fix.** It has a thread, and one timeout of its own.

**Cost.** A login that takes longer than the timeout fails.

**Test.** `a_call_that_hangs_ends_on_time`, in `crates/cli/src/hsm.rs`. It tests the limit, with no HSM.
