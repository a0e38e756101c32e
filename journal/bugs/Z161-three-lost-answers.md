# Z161: An archive gave up on a peer after three lost answers

> 2027-01-02, `50cf3db`. **Fixed.**

## How it showed

An independent model attacked the first fix of [Z160](Z160-an-archive-stops-looking.md) in the simulator. The one peer that had an archive's missing receipts stayed in reach, but three of its answers were lost, as a link that breaks can lose them. The archive never asked it again.

## The cause

A peer that did not answer three times was dropped from [the search](../../crates/validator-rules/src/checkpoint/backfill.rs). That suits a checkpoint that is being held back, but it also applied after the install, when nothing waits.

## The fix

After the install, such a peer goes to the back of the queue, however often that happens.

## What it cost

A peer that is in reach and never answers holds up each round by 16 s at most. The rest is as for Z160.

## Tests

`an_archive_gets_its_receipts_from_a_peer_whose_answers_are_lost_three_times`, in `sim/tests/installing.rs`, failed before.

## The independent attack

It was attacked with [Z160's fix](Z160-an-archive-stops-looking.md#the-independent-attack), though no more answers were lost in those runs.
