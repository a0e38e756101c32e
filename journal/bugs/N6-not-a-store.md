# N6: A validator deletes other programs' files, and `recover` succeeds where there is no store

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, `store` named a data disk's root. The start called the missing label damage, and deleted `log/`, the files in `blobs/`, and `base`. And `lantern recover` on a volume that was not mounted made an empty store, and reported success.

## The cause

Any folder was taken for a store, however damaged.

## The fix

A folder with no sound label is a store only if its `log/` and `blobs/` hold nothing but our names, and it has a log or a sound `base`. Anything else is refused, unchanged. The first fix took any file named `label` for ours.
A file in `blobs/` that is not ours is now left alone. `recover` and `trust` need a store that is there.

## What it cost

A store that has lost its label, its log and its `base`, and kept its blobs, must be moved aside by hand.

## Tests

`a_folder_that_was_never_a_store_loses_no_file`, `recover_does_not_claim_to_have_marked_a_store_that_is_not_there`.

## The independent attack

With the two checks taken out, both tests fail.
