# N7: After one failed read, `init` empties a good store

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, one `EIO` while `lantern init` listed the folder made it wipe the log and declare a fresh start. The validator then signed a rival of its earlier vote.

## The cause

Any error in listing the folder was taken to mean that it was empty.

## The fix

Only a folder that is not there counts as empty. And on a real network, `init` does not overwrite a witness that has seen the key run, so a store that is made afresh in the same boot recovers.

## What it cost

Nothing.

## Tests

`init_never_empties_a_store_that_it_could_not_list`.

## The independent attack

With a failed listing taken for an empty one again, the test fails.
