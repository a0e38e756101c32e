# Z4723: Spare memory could double a small gateway under attack

> 2027-01-10, `f2f3ad34`. Rank 3. **Fixed below 1 GiB.**

**Found by** CI: `an_idle_http2_connection_takes_what_the_guide_says` saw 530 MiB, where 512 are allowed.

**Cause.** [The thread that touches memory ahead](../decisions/fresh-memory.md) was meant to add a quarter. It added more, probably since it touches each new address that the allocator offers, and those shift under load.

**Fix.** It touches nothing while the process has under 1 GiB. The test is unchanged.

| The test's gateway, peak MiB | Plain | With threads delayed |
|---|---|---|
| Before | 412 to 570, and 1 of 8 failed | 412 to 604, and 1 of 4 failed |
| With that thread blocked | 283 to 298, in 8 runs | 308 to 379, in 4 |
| Fixed | 260 to 300, in 12 | 315 to 348, in 4 |

**What it costs.** A server under 1 GiB again meets fresh pages on the threads that serve payments. Gateways at full size peaked at 0.7 to 1.8 GiB, and no such run has this change.

**What is left.** Above 1 GiB the thread may still add more than its quarter. No test fills every budget of a gateway with the default limits, so the guide's 2 GB is not shown with it.
