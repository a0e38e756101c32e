# Z148: A merchant runs without a witness that it can neither write nor delete

> 2027-01-02, `9912293`. **Fixed.**

## How it showed
It was found by reading, in the attack on [Z114](Z114-a-witness-in-a-full-folder.md). If the witnesses' folder was read-only or out of reach for one run, the service ran without its witness. That would later vouch for the disk as it was before that run, so a payout that was cancelled in it could be sent.

## The cause
A start that could not write its witness tried to delete it, and ignored a failure.

## The fix
Such a start fails, and names the file (`discard` in `witness.rs`), as a validator's does. It still runs without a witness if there is plainly none to leave behind: the file or its folder is missing, or the file is another user's.

A folder that is hidden for one run, as by another mount, looks like an empty one. That is open, as [Z169](Z169-a-hidden-witness.md).

## What it cost
A service whose witnesses' folder cannot be searched does not start until that is mended, or the file is gone. The start that fails counts as a reboot, so the treasury may have to be resumed.

## Tests
In `crates/merchant/tests/service/machines.rs`, `no_start_leaves_behind_a_witness_that_it_cannot_delete` failed before the fix. It puts the folder behind a link that leads to itself, since a test cannot mount anything.

## The independent attack
With real processes and a tmpfs that was remounted read-only, the start failed and named the witness. Once that was writable, the service started, halted. Another mount over the folder showed Z169.
