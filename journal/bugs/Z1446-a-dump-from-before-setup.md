# Z1446: After the upgrade, an anchor's earlier dump stops its validator until an operator vouches

> 2027-01-09, `d4ce3c25`. Rank 3. **Gone with version 1.**

Since [version 1 is deleted](../decisions/deleting-version-1.md), no key is tied to a table. A lost one is made again.

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator was upgraded, and `lantern anchor setup` was run. Its database was then restored from a dump of before that. It did not vote until `lantern anchor setup --lost`.

## The cause

That dump's table has no id, and the key file now names one.

## The fix

A table from before ids is given a hash of its cluster, database and schema, in place of a random id. So a table with no id passes if it is in that very place, and has the key's row. Such a row vouches for nothing until it has been stamped.

## What it cost

A second request, after one that finds another id or none. Two physical copies of one cluster give their old tables the same id, as they would have after `setup`.

## What is left

A dump that is restored into another cluster still needs `--lost`.

In one history that is the key's only table. In another, `619b9194` had run a standby on a copy of it in the other cluster, and the validator still runs on the first. A process with this key file sees the same table in both, with no id and with its row, and in the second it must not take it.
That holds while the choice is made from the key file and the table alone, and no other model has checked it.

So to take a table with no id by its row would undo [Q2's fix](Q2-two-roles-two-anchors.md) for a key that had rows in two tables on `619b9194`. The changelog says to back the database up again.

## Tests

`a_dump_from_before_setup_is_known_only_in_its_old_place_and_vouches_for_nothing` in `cli/tests/anchor/tables.rs`.
`a_dump_from_before_the_table_had_an_id_needs_no_operator`, in `cli/tests/anchor/operating.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since it is our choice to decide from the key file and the table alone, without the store or the peers.
