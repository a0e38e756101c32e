# Z1670: A restart just before a standby's fence blinded the lookout

> 2027-01-09, `1471fa41`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. The anchor had two primaries. The validator, or its database, restarted a second before a standby took its fence on the other. Both reached every peer, and went on signing rivals.

## The cause

[The lookout](U2-a-twin-goes-unnoticed.md) left any tenure from up to Δ after a load or a break to the roll call. That had ended before the tenure existed.

## The fix

Such a tenure is passed over only while at most `f` peers show it, as in a roll call. Whenever one more does, all are asked. If its fence is later than the load or the break, the process gives way, and otherwise it recovers, after a quarantine. To take that fence at once, as was first tried, began two recoveries, which `a_dead_standbys_tenure_costs_one_recovery_and_no_more` caught.
To act on one peer's word would let a liar stop a validator at any time, with the tenure of a standby that never joined.

## What it cost

If such a standby reached one honest peer, `f` liars can bring about the recovery without waiting for a break.

## Tests

`a_restart_or_a_break_just_before_a_twins_tenure_does_not_hide_it` in `traps/rivals.rs`, with a planted bug.
