# Z14: Among 100 validators on a shared machine, payments and reads were minutes late

> 2027-01-02, `f223461`. **Open.**

## How it showed

`third-size-one-machine` ran once, unchanged, in a release build on 21 cores, and **failed**. All 366,297 payments were confirmed, but the checker counted 6,583 breaches of P5.

| | This run | Outside testing of `8fbde3f`, same seed |
|---|---|---|
| Slowest payment | 240 s | 12.6 s |
| Slowest read | 320 s | 19.6 s |
| Catching up, rebuilding | 115 s, 248 s | 45 s, 175 s |

The checker found P1 to P4 and P6 to P10 kept, and compared 84 ledgers. The examiner also reported late payments and reads, and one thing more: validator 46 answered questions while its phase was `Full`, which it takes for a breach of P10.

## The cause

It is not traced. The scenario needs its cores to itself, and did not have them: three runs of [the outside check](../runs/checking-every-promise-again.md#on-f223461) and a build shared the machine, one core of the 21 and the disk.
But that may not explain so large a change, and many fixes since `8fbde3f` make a validator do or wait for more. This was the first such run of any of them.

The report of P10 was the examiner's fault, and [is mended](../replaced-tests.md#a-full-validator-has-caught-up). It took any phase but `Voting` to mean that a validator has not caught up. `Full` came with [N8](N8-shown-as-voting.md)'s fix, for one that has caught up and has no room.

## The fix

None has been tried. Play the scenario on an idle machine, beside a build of `8fbde3f`, and see what the reads wait for. Rebuilding also took longer than the 180 s that the fix of [R1](R1-starved-laggard.md) aims at, and the scenario does not yet limit that.

## What it cost

Nothing.

## Tests

**None in CI.** The scenario shows it, and takes 21 cores for ten minutes.

## The independent attack

Nobody has attacked it.
