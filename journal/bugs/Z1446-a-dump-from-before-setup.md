# Z1446: After the upgrade, an anchor's earlier dump stops its validator until an operator vouches

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator was upgraded, and `lantern anchor setup` was run. Its database was then restored from a dump of before that. It did not vote until `lantern anchor setup --lost`.

## The cause

That dump's table has no id, and the key file now names one.

## Why it is open

To take a table with no id by its row would undo [Q2's fix](Q2-two-roles-two-anchors.md) for a key that had rows in two tables on `619b9194`. No fix was built. The changelog says to back the database up again.

## Tests

`a_dump_from_before_the_table_had_an_id_needs_no_operator`, in `cli/tests/anchor/operating.rs`, is expected to fail.
