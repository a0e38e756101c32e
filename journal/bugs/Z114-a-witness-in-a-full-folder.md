# Z114: A merchant's witness that could not be written vouches for an old disk

> 2027-01-02, `e8c6eb9`. **Fixed.**

## How it showed
A real service was started while its witnesses' folder, a tmpfs, was full. It cancelled a payout. Its disk was then put back as it was before that start. It did not halt, and the payout was waiting for funds again.

## The cause
A start that could not write its witness went on without one, and left the old one there. That still matched the log as it had been. The tail, which takes 8 MiB of the same folder, made this likelier.

## The fix
Such a start deletes its tail, to make room, and tries again. If that fails too, it deletes the witness, so that the next start counts as a reboot (`send_log.rs`).

## What it cost
A start in a full folder loses its tail.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_witness_that_a_start_could_not_write_is_not_believed` sent the cancelled payout before the fix. It spoils the file's mode, since a test cannot mount a tmpfs. The real case was run again, and halted.

## The independent attack
It was attacked only by reading. A kill between its steps leaves a witness that is still true, or none. A stale one stayed if it could be neither written nor deleted, which is [Z148](Z148-a-witness-that-cannot-be-deleted.md). It was found by the attack on [the tail](Z50-snapshot-of-the-whole-machine.md).
