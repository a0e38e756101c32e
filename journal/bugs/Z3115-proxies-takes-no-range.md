# Z3115: `proxies` takes no range

> 2027-01-09, `806db036`. Rank 3. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** A cloud's balancer calls from changing addresses, which could not be listed, so all its clients counted as a few.

**The fix.** The gateway, the shop and the indexer take ranges, but not one of all addresses.

**Tests.** `http/src/proxy.rs`.
