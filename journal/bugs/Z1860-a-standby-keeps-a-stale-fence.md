# Z1860: A standby that was cut off recovers on a fence from before the validator's last votes

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it by reading, while it wrote down [what tenures must guarantee](../decisions/tenures-without-clocks.md), and then in the simulator. With no shared anchor, a standby starts while it reaches no peer. The validator votes on, and stops. The standby then recovers, and the validator's later votes can still be certified, though the standby knows nothing of them. It was not run on real processes.

## The cause

A recovery took its fence at its start, and kept it however long it waited. It also kept it when it outranked a rival.

## The fix

No tenure is the first for a fence that has passed, nor outranks a rival's with one. The process takes another fence first.

## What it cost

A recovery that first reaches its peers over Δ after its start takes its 7 s from then.

## Tests

`a_standby_that_was_cut_off_recovers_what_was_signed_meanwhile` in `traps/rivals.rs`, with a planted bug, and the model's flaw `FenceLasts`.
