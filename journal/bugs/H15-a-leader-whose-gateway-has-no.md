# H15: A leader whose gateway has no quorum keeps the lead, and no payout is sent

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Two instances at two sites, each with its own gateway. The first site is cut off from two validators of four. Its gateway's `/ready` says 503. The second site reaches all four.
A withdrawal asked for at the second instance is still `unsigned` after 60 s. It never takes over.

- **Promise:** D70, B7, R1.
- **Cause:** `crates/merchant/src/treasury.rs:89` keeps up the heartbeat if `account_info` answers. That needs no quorum.
- **Script:** `h15_leader_without_quorum.py`. Two runs of two.
- **Control:** `CONTROL=1` kills the first gateway instead.
- **Fix:** beat only after a quorum read, or a pulse that says that a quorum answers.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h15_leader_without_quorum.py) shows it.
