# I7: One start with the packaged settings erases an archive

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

An archive that was started once with `archive = false`, as a reinstall writes, pruned its whole log within seconds.

## The cause

Only the settings said that a store was an archive.

## The fix

The store has an empty file `archive` or `not-an-archive`. With the first, `archive = false` is refused by every command, until the operator renames it. A store with neither is from an older release, and is taken for an archive if its log alone is over the budget.

## What it cost

An operator who lowers the budget at the very upgrade may be refused once, and told what to do. An older archive that is still within the budget cannot be told apart, unless it is first started with its own settings.

## Tests

`an_archive_outlives_the_loss_of_its_settings_and_fills_an_indexer_that_was_away`, on real validators. It fails without the refusal. The first reproduction now ends in that refusal, with the log whole.

## The independent attack

By reading only. An ordinary validator also keeps as much log as fits its budget, so nothing in an unmarked store within the budget shows that it was an archive. Such a store is pruned like any other: once its log and its states take seven eighths of the budget, which may be at that very start.

A second attack, on real validators, **erased an archive**: an unmarked one, with a damaged label, started with `archive = false`. The store was wiped before anything looked whether it was an archive. `lantern recover` wipes by the same function.
That function now marks the store first, by the size of its log's files, and so refuses. The test above has this case, and failed without the change.
