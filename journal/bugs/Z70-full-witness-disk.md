# Z70: A validator that has no room for its witness does not say that the disk is full

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed

[The outside check](../runs/checks-while-mending.md#the-mended-code) of `9ac1d19` broke `D28/stops-and-says` in the act `disk-broken`, and so did one of its next two runs. The validator stopped as it should, and lost nothing. But its last line was
`cannot write witness: No space left on device`. [The runbook](../../docs/operating.md#the-disk-is-full-or-failing) knows only `the disk is full` and `the disk failed`, and this line does not say what to do.

## The cause

The witness, which is new with the fix for V1, is written after each sync. If the disk fills between the two, `WitnessFile::keep` in `node/src/witness.rs` stopped the process in words of its own.
The file's room is taken in advance, so in earnest this needs a `witness` on a file system that copies on write. The check fills every file at once, so any of its runs may meet it.

## The fix

It is worded by the same code as the store's errors, so it says `the disk is full` or `the disk failed`, and what to do.

## What it cost

Nothing.

## Tests

`a_validator_with_no_room_for_its_witness_says_that_the_disk_is_full`, in `cli/tests/validator/faults.rs`, failed before the fix.
