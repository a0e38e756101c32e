# Z4333: Requests for payouts went unanswered while links lost packets

> 2027-01-10, `9c5cc362`. Rank 3. **Open.** No answer was wrong.

**Found by** a model, in [the outside check](../runs/checking-9c5cc362.md), with `-upgrade-from` and seed 43309.

**How it showed.** In the act `lossy`, three requests for payouts were repeated from 335 s until 380 s, when the act ended. That is up to 31.4 s with a quorum, where `D68/unanswered` allows 30.
No payment or read of that run took over 16 s. In both plain runs, the slowest request to the shop took about 30 s too.

**Cause.** Not looked for. It was a debug build, on a machine whose load average reached 280, and the check gives each try 4 s.

**Test.** None but that seed, whose timing is not fixed.
