# Z62: One negative number stops a SQLite indexer's checks

> 2027-01-02, `83bf24e`. **Fixed.**

## How it showed

The sign of one number in `spans` was changed, as a bad disk could do, since SQLite has no checksums. The indexer never reported damage.

## The cause

A value that could not be read was taken for a database that is down, so the scrub asked for it again for ever. Audits and surveys read the same way. Only rows of `transfers` were treated as lost.

## The fix

Such a row of `keys` or `spans` counts as lost too, and is written again. `eras` is checked against [its tally](Z61-damage-that-is-not-yet-found.md) before each use. If it differs, or holds a negative number, that is damage, and the table is built again from the keys.

## What it cost

Each search and commit reads all of `eras`, which has one row for 131,072 transfers. Building it again reads every key.

## Tests

`a_number_that_has_become_negative_is_damage_like_any_other`, which failed before each half of the fix.

## The independent attack

It changed the sign of each column of `eras`, and the indexer never reported it. That is now mended, and in the test.
