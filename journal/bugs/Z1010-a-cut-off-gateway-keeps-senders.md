# Z1010: A cut-off gateway keeps senders at a home that confirms nothing

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Three siblings. One is cut off from the validators. Another's clock is 5 s fast, so its batches are refused, and its own `/ready` is 503. The third is well.
  Seven of 20 senders at the first had no receipt in 60 s of retries.
- **Promise.** N46 ("A payment stays at a dead home"), D43.
- **Cause.** `crates/gateway-rules/src/pool.rs:370` turns reclaiming off while the gateway has no quorum, and no other home is tried. A sibling counts as a home by its links alone (`siblings.rs:277`).
- **Control.** The second sibling is killed instead: 20 of 20. **The tester's idea for a fix.** Z1014's, or try the next home.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1010_cut_off_gateway_keeps_a_dead_home.py) shows it.
