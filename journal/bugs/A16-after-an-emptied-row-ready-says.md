# A16: After an emptied row, `/ready` says that the machine has booted

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A running validator's row was deleted. `/ready` said that its machine had booted, and advised `lantern trust` unless the disk was restored.

## The cause

The one text for a doubt was from before anchors.

## The fix

It now gives the cause with no anchor, and those with one. It advises `lantern trust` only if no copy has run. `lantern status` shares the text, and cannot know which applies. The validator's log says which.

## What it cost

Nothing.

## Tests

`a_rewritten_row_vouches_for_nothing` in `cli/tests/anchor/faults.rs` waits for that reason.
