# Z103: After noticing an old disk, the service denies what it forgot

> 2027-01-02, `3db07e5`. **Fixed.**

## How it showed
The treasury had halted for an old send log. Yet an invoice that was opened since the snapshot got 404, a paid one was open again until its payment was found, and a cancelled payout was pending.

## The cause
The halt stopped only signing.

## The fix
The books note the loss (`books/losses.rs`). An unknown id then gets `may_be_forgotten`. An older open invoice gets `catching_up` until a quorum read proves that the books hold every payment. So does an older payout that could be cancelled, when it is asked for by id, or its request is repeated, during that halt.
If the loss is only possible, as after a reboot, this ends when the operator resumes. If it is certain, the log notes it too, so it outlasts a further restore.

This brings nothing back. [Z50](Z50-snapshot-of-the-whole-machine.md) says what is left, and why. A service without the key has no halt, so it does this only if a witness shows the loss.

## What it cost
One more query for each list, and for each look at a record that has not ended. A caller who waits for a payout causes about three, or 0.6 ms of the server's time ([measured](../runs/the-merchant-service-in-ordinary-use.md#what-z100-to-z104-cost)). After a loss, a shop that is paid without any pause cannot show its older open invoices until they are paid, held or expired. After a certain loss, a mistyped id never gets 404 again.

## Tests
In `crates/merchant/tests/service/machines.rs`, `what_an_old_disk_may_have_forgotten_is_not_denied` failed with the loss ignored.

## The independent attack
It found [Z105](Z105-another-halt-hides-a-loss.md) and [Z106](Z106-a-repeat-revives-a-payout.md), and later [Z108](Z108-a-wrong-clock-hides-a-loss.md) and [Z109](Z109-a-deleted-file-is-no-loss.md). New invoices and payouts are still taken after a certain loss. No SDK speaks to this service, and its OpenAPI document lists no codes.
The bug was found by the attack on [M2](M2-restores-that-wait-for-nobody.md) and [Z50](Z50-snapshot-of-the-whole-machine.md).
