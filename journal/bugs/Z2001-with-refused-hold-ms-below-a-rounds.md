# Z2001: With `refused_hold_ms` below a round's time, an unfunded transfer waits 30 s, and gets `pending`

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Breaks D93 ("ends in a reason within about 8 s"). **New:** the build before says `insufficient_funds` in 0.7 s.
Validators are 200 ms away, and the documented `refused_hold_ms` is 150. The answer is `pending` after 30 s, in both runs. So a shorter hold makes the wait far longer. Control: with 600, the reason comes in 1.6 s. Z1892's page admits this only for rounds of over 3 s.

Cause: `Sender::stall` takes `is_old` from `refused_hold_ms`, so every round begins the hold again. Fix: begin again only once for each stall, or judge `is_old` by the usual round trip.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z2001_a_short_hold_never_gives_a_reason.py) shows it.
