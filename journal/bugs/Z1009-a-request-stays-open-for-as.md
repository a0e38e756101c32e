# Z1009: A request stays open for as long as its sender keeps paying

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** A transfer far ahead of its account's sequence is sent once. The account pays once a second. The request was held for 78 s, which was until those payments stopped. There is no fault.
- **Promise.** D38 and D93 (30 s), N50 ("a request that outlives its time").
- **Cause.** `crates/gateway-rules/src/pool.rs:262`: the hold is timed for the sender, and each receipt restarts it.
- **Control.** With the account idle it ends in 4 s. **The tester's idea for a fix.** Also expire each transfer by its own `arrived`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1009_request_outlives_max_hold.py) shows it.
