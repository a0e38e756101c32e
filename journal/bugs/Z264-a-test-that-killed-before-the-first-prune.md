# Z264: A test killed a validator before it had first pruned

> 2027-01-03, `e4f8f00`. **Fixed.**

## How it showed

`an_unmarked_archive_within_the_budget_is_not_pruned_by_a_start_without_its_settings` failed once, in a run of the validator's suite. Validator 0, an ordinary one, refused to start: "this store is an archive".

## The cause

The test fills the logs, kills validator 0, takes away its mark, and expects it to start. But it did not wait for a checkpoint that let it prune. An unmarked store that is too long and was never pruned is [taken for an archive](I7-settings-erase-an-archive.md), as intended.

## The fix

The test waits until the first segment of that log has gone. The validator is unchanged.

## What it cost

Nothing. An ordinary store of an older release that is stopped at such a moment is still refused once, and its operator is told what to do.

## Tests

It passed 60 runs, six at a time. In two of those the segment was still there, and went 0.7 s later.

## The independent attack

An independent model read the change, and [found the test as strict](../replaced-tests.md#the-unmarked-ordinary-store-has-pruned-before-it-is-killed).
