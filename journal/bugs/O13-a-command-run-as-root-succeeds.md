# O13: A command run as root succeeds, and the validator then says "the disk failed"

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `init` or `recover` was run as root, and left files that the service could not open. The service then advised checking the disk.

## The cause

No command compared its user with the store's, and every other error counted as a failing disk.

## The fix

Root cannot lock a store whose label is another user's, nor make one for another user's key. A lack of permission has its own message.

## What it cost

A validator that runs as root on another user's store must be given that store.

## Tests

`root_writes_nothing_in_the_store_of_another_user`.
