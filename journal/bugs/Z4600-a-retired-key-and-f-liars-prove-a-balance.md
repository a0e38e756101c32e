# Z4600: A retired key and `f` liars prove any balance to a reader that missed the roster

> 2027-01-10, `885eafbe`. Rank 2. **Fixed.**

## How it shows

A compact proof needs only `f + 1` witnesses that agree. A roster retires one key, and that key then leaks. With `f` liars, its holder signs any counters for the old committee.
A gateway hides the roster, and gives that proof to a client that knows only the old committee. The client believes it. `f` retired keys and one liar can do the same.

`nor_can_they_prove_a_balance_to_a_reader_that_has_not_heard_of_the_roster`, in [`traps/keys.rs`](../../crates/sim/tests/traps/keys.rs), shows a balance of a million among four.
The TypeScript SDK and the outside check have the same rule, by reading.

## The cause

A quorum's proof needs honest signatures, and an honest validator that has opened a roster signs nothing more in the committee before. So once those have opened it, a forger needs a whole quorum of old keys: 67 of 100.
`f + 1` need no honest signature, so 34 do. The test that guarded this checks that honest validators refuse, and that still passes.

## What it costs

It breaks promise D180. A client that has seen the roster refuses the proof. No release has compact proofs.

## The options

| Option | Cost |
|---|---|
| Require a quorum, and keep proposals, so that all sign one root | Twice the bytes and the signatures |
| Narrow the promise | Every retired key stays worth as much as a liar, for as long as any client has only the genesis |

A reader cannot tell that it has missed a roster, so no check of its own would help.

## The fix

A compact proof needs a quorum, in every SDK and check. [The decision](../decisions/compact-reads.md) has what that cost.
