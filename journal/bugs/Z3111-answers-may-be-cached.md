# Z3111: The gateway's answers do not forbid caching

> 2027-01-09, `806db036`. Rank 2. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** Behind a caching proxy, a receipt that was asked for early stayed 404 after the payment.

**The cause.** Each service set the header by itself, or did not.

**The fix.** The one HTTP server adds `no-store` to every answer that names no rule. The indexer's admin port now uses that server, and the validator's adds the header itself.

**What it cost.** 25 bytes an answer.

**Tests.** `a_network_with_its_defaults…` in `cli/tests/merchant/defaults.rs`.
