# I5: One damaged entry at a peer stops all repair from it

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

A new indexer got none of 100 sound transfers, because its peer had lost the proof of an earlier one.

## The cause

`/v1/entries` failed at that entry for ever, and the asker gave up before it asked by slot.

## The fix

The peer verifies what it sends, leaves out what fails, and reports that as its own damage. The asker goes on by slot after a copy fails, and past a slot that the peer cannot serve.

## What it cost

A page of entries is verified before it is sent.

## Tests

`one_damaged_entry_at_a_peer_does_not_stop_the_rest_from_being_copied`, and `two_indexers_that_are_each_damaged_mend_each_other`.

## The independent attack

The peer's side was read, and damage of another kind was tried on one indexer: numbers that cannot be read at all. That found [Z62](Z62-a-negative-number-stops-the-scrub.md). A real indexer later [copied every sound transfer](../runs/the-history.md#an-upgrade-and-damage) from a peer with three kinds of damage at once.
