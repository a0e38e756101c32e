# Z7731: A relay that repeats an answer keeps a dead validator awaited

> 2027-01-10, `7632d766`. Rank 2. **Fixed.** No release had it.

**Found by** a model, as a tester, by reading. The simulator then showed it.

## How it showed

A gateway keeps a validator's relayed answers, and repeats them after its death. Two others are paused 25 s later, and wait for it, as in [Z7091](Z7091-two-pauses-beside-f-dark.md).

## The cause

Any relayed answer counted as hearing its author, whatever its id. The same could make a process that is cut off think that it hears a quorum.

## The fix

A relayed answer counts only if it answers a question about the time from the last 5 s.

## What it cost

A dark peer that returns, and is reached only through a gateway, stays dark for up to 5 s more.

## Tests

`nor_do_old_answers_keep_a_dead_validator_from_being_dark`, in [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs), with the planted bug `a-repeated-answer-is-heard`.
