# Z62: One negative number stops a SQLite indexer's checks

> 2027-01-02, `de1c05d`. **Fixed.**

## How it showed

The sign of one number in `spans` was changed, as a bad disk could do, since SQLite has no checksums. The indexer never reported damage.

## The cause

A value that could not be read was taken for a database that is down, so the scrub asked for it again for ever. Audits and surveys read the same way. Only rows of `transfers` were treated as lost.

## The fix

Such a row of `keys` or `spans` counts as lost too, and is written again. A negative number in `eras`, which has one row for 131,072 transfers, was not tried, and is not mended.

## What it cost

Nothing.

## Tests

`a_number_that_has_become_negative_is_damage_like_any_other`, which failed before.
