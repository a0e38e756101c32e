# Z1674: Beside `f` dark validators, a clean switchover of an anchor stops payments

> 2027-01-09, `1471fa41`. Rank 2. **A limit, by the proof below.**

## The proof, for a second reader

**The claim.** If a promoted replica may have missed writes, no safe design lets its validator go on by itself beside `f` silent ones. That holds even for a process that keeps running with no silence. A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. A's replica is promoted, and has every write so far. A goes on with it. But the old primary is not demoted yet, and an exact clone of A's disk from that moment boots against it. C's messages to the clone are slow, and B's to A.
2. The switchover is clean, and there is no clone. B is dark, and L is honest.
3. There is no switchover and no clone. A reboots beside a dark C.

P5 has A vote in 3, and the clone sees just that, so it certifies T with B and L. A and C see the same in 1 as in 2. So if A votes in 2, then in 1 it certifies a rival with C and L.

**To ask the old primary is no help.** In 1 it is out of A's reach while the clone votes. It is then rewound, and follows the new one, as after a clean switchover that took as long. So it shows the same in both.
What would help is someone's word that nothing used the old primary after the promotion, and that is `lantern trust`.

**The premise** is that a clone and a failover together must not spend twice. A design could drop it, and so bring back [W30a](W30a-two-primaries.md) and the fixed part of [Z400](Z400-a-restored-row-and-a-whole-copy.md). A right answer comes first.

With fewer than `f` silent, the validator takes a new life by itself, in about ten seconds. `a_switchover_that_loses_nothing…`, in `traps/rivals.rs`, shows the wait and the way out.

A second reader, which is a model, [accepted this proof](../runs/checking-the-proofs-again.md#accepted).

## Before that

The rest of this page is from before lineups.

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
