# I7: One start with the packaged settings erases an archive

> 2027-01-02, `83bf24e`. **Fixed.**

## How it showed

An archive that was started once with `archive = false`, as a reinstall writes, pruned its whole log within seconds.

## The cause

Only the settings said that a store was an archive.

## The fix

The store has an empty file `archive` or `not-an-archive`. With the first, `archive = false` is refused by every command, until the operator renames it. A store with neither is from an older release. It is taken for an archive if its log alone is over the budget,
or if it has never been pruned and is already too long for these settings. So no first start prunes one.

## What it cost

An operator who lowers the budget at the very upgrade may be refused once, and told what to do.

An older archive that is smaller still holds just what an ordinary store does, and that must upgrade unattended. So it can only be taken for what its settings say. It loses nothing at that start, and `archive = true` still saves it. But left so, it is pruned once it has grown to the budget, and emptied if it is damaged.

## Tests

`an_archive_outlives_the_loss_of_its_settings_and_fills_an_indexer_that_was_away` and `an_unmarked_archive_within_the_budget_is_not_pruned_by_a_start_without_its_settings`, on real validators. Each fails without its refusal. The first reproduction now ends in that refusal, with the log whole.

## The independent attack

Two attacks on real validators each **erased an unmarked archive**, started with `archive = false`. Both are mended, and in the tests.

- One had a damaged label, and was wiped before anything looked whether it was an archive. `lantern recover` wipes by the same function. That now marks the store first, by the size of its log's files.
- The other's log took nine tenths of the budget, and pruning begins at seven eighths.
