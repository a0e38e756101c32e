# Z1674: Beside `f` dark validators, a clean switchover of an anchor stops payments

> 2027-01-09, `1471fa41`. Rank 2. **Open.**

## How it showed

A model found it, as a tester of `1471fa41`. Of four validators one was dark. Another's database was shut down, and its replica promoted. That validator doubted its disk, and nothing was paid. `619b9194` pays.

## The cause

[The fix of Z400](Z400-a-restored-row-and-a-whole-copy.md) brought it. A promoted server cannot show that it lost nothing.

## Why it is open

Take validators A, B and C, and L. In one history A's machine reboots during a clean switchover, and B is dark. In another, the replica had stopped following at that same point, A certified T with B and L, a liar, and its disk was put back. The replica is promoted, and B is cut off.
A's disk, the new primary and all messages are the same in both. If A votes in the first, then in the second A, C and L certify a rival of T.

That covers a validator that boots after the promotion, beside `f` dark ones, and cannot reach the old primary. For one that kept running it needs a silence long enough for a clone to vote, which may be a few round trips. No other model has checked this argument.

To believe such a row would bring back Z400, U3 and W30a, which spend money twice, and so are worse. A setting that vouches for synchronous replication was weighed, and not built: a cluster that has fallen back to asynchronous would make it false unnoticed.
`lantern trust` ends the wait.

## Tests

`a_switchover_that_loses_nothing_stops_no_payment_beside_a_dark_validator`, in `traps/rivals.rs`, is expected to fail. It first shows the way out.

## The outside check

It has no act that promotes a replica. Its timetable with `-anchor` and seed 1510 was run twice, on debug builds and four cores.
The first run, before the fixes of Z1670 to Z1678, **failed** `D6/hung` twice: a wallet's transfer did not reach the gateway that was to sit on it within the command's 4 s. Other tests ran on those cores at both moments, but that is not shown to be the cause.
The second, after those fixes and with the cores nearly to itself, passed. In both, the only other checks to break were the two that are excused.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof does not cover a validator that can ask the old primary, or one that kept running through a short silence.
