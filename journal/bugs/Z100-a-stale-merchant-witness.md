# Z100: A stale witness vouches for a merchant's old disk

> 2027-01-02, `3db07e5`. **Fixed.**

## How it showed
A cancelled payout was sent after a restore, with no halt, by two routes. In one, the backup held the witness too, and was written back into the same files. In the other, the service had run for a while with its witness in another folder, as by hand and not by its unit, and then went back to the first.

## The cause
The seal names the file, which a restore in place keeps. And a witness that was left behind still matched the disk as it had been then.

## The fix
Each write to a witness holds the file system's time, and it is believed only if the file has not changed later (`witness.rs`). The log notes where its witness is, and a start that moves it deletes the old one, or fails if it may not.

A backup that is both taken and restored within two seconds still passes. So does an old witness that the service cannot see when it moves, as in another container.

## What it cost
Three more system calls for each write to the witness, or about 0.05 ms for a payout ([measured](../runs/the-merchant-service-in-ordinary-use.md#what-z100-to-z104-cost)). A change of the witness's owner or mode counts as a reboot.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_treasury_whose_witness_is_restored_in_place_halts` and `a_witness_that_the_service_has_run_without_is_not_believed` each failed with its rule taken out.

## The independent attack
Books of `41281c3`, on SQLite and with two instances on PostgreSQL, were upgraded in place and killed again, with no halt and every record kept. The witness's rule was only read, and nothing was found.
The bug was found by the attack on [M2](M2-restores-that-wait-for-nobody.md) and [Z50](Z50-snapshot-of-the-whole-machine.md).
