# Z1019: A sender that sends backwards passes its limit in the queue

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** In an outage, one sender streams 40,000 transfers in falling order, and the queue holds them all. The limit is 16,384.
- **Promise.** N50. **Cause.** `Pool::insert` (`crates/gateway-rules/src/pool.rs`) exempts index 0, and evicts nothing. **The tester's idea for a fix.** Drop the last to make room.
- **Control.** In rising order it holds 16,384.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1019_senders_limit_backwards.py) shows it.
