# Z1093: A cut undoes `anchor leave`, and the validator exits at every start

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `619b9194`. A validator left its anchor, and voted. One bit then went bad in an earlier record. Every start said, falsely, that the key file was from before enrolment.

## The cause

The cut kept the record of the enrolment, and set aside that of leaving. Nothing on the machine shows whether the store or the key file is the older.

## The fix

The start asks its peers. If the latest tenure that they hold says that the key has left, the store is declared old and free, and it recovers. That record has the time zero, so it lifts no enrolment: if those peers are wrong, the recovery is barred, as that of an empty store would be.

A file that marked the cut was tried first. Its test hung, and it would not have covered [O21](O21-after-leaving-its-anchor-a-validator.md). A mark in the key file would not cover a key that left on `619b9194`.

## What it cost

Such a start loads the store twice. If no peer that knows answers, it still exits, and says to start again once they do.

## Tests

`a_store_from_before_its_key_left_recovers_by_itself` in `cli/tests/anchor/leaving.rs`.
