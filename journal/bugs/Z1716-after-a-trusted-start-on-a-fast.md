# Z1716: After a trusted start on a fast clock, a later twin is adopted, and both sign rivals

> 2027-01-09, `d4ce3c25`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

No anchor. A validator reboots with its clock an hour fast, is trusted, and starts. The clock is set 3 s later. A twin starts 10 s after a payment. Both reach every peer, and sign rivals 7, 14 and 21 s after it joins.

- **Promise:** B4, and "If that one began while this one ran, this one gives way". It is a part of Z1673 that the fix missed.
- **Older build:** no lookout (not run). **Control:** on a right clock, it gives way.
- **Cause:** `Lookout::tick` corrects `began.wall` only while `needs_fence`, which a trusted start never is. So any twin within the hour is "earlier". `is_vouched` is never cleared, so `pass_over_rival` adopts it.
- **The tester's idea for a fix:** clear `is_vouched` on joining, and correct `began.wall` on any start until peers have confirmed the clock.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1716_trusted_start_on_a_fast_clock.py) shows it.
