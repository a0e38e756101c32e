# Z1676: Going back to `619b9194` and upgrading again passed for a restored row

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. Nothing had happened to the database, but the validator doubted its disk, and payments stopped beside a dark one.

## The cause

The older build adds one to the stamp with each write, so its hash no longer fitted.

## The fix

A stamp's ten lowest bits are zero, and any other number is no stamp. To make room, its time counts in units of 1,024 ms.

## What it cost

If the older build has made an exact multiple of 1,024 writes, it is still a doubt, which is safe.

## Tests

`a_stamp_that_an_older_build_has_counted_on_is_not_taken_for_a_restore` in `cli/tests/anchor/faults.rs`.
