# Z181: A certificate or a receipt overruns the room by a whole batch

> 2027-01-02, `4f2ac97`. **Fixed.**

## How it showed

It was found by attacking [Z17's fix](Z17-shared-entries-when-short-of-room.md). In the simulator, a validator with 10 KB of room logged 96 KB for one certificate, and as much for one receipt. It takes no liar.
By reading, a sender could prepare hundreds of such batches, and send their certificates together, between two looks at the disk.

## The cause

A vote that takes few new locks logs only those, and keeps its batch in memory. The batch is then logged with its certificate, or with any receipt from it. But the room weighed a receipt by its own size, and a certificate not at all.

## The fix

Both are weighed with their batch, if that is not in the log yet. A certificate that does not fit is dropped, and counts as any [refused entry](K12-burst-over-budget.md) does. Peers' feeds bring it back.

## What it cost

Nothing while 16 MiB of the budget are left, but for two lookups for each certificate once it has been nearer than that. A certificate whose batch was logged with its vote is taken as before.

## Tests

`a_certificate_is_weighed_with_a_batch…` and `a_receipt_is_weighed_with_a_batch_that_its_vote_did_not_log`, in `traps/parts.rs`. Each fails without the fix, and shows that the payment settles once there is room.

## The independent attack

`--cramped` never tells the rules their room, so no seed reaches this code. An independent model added that to the simulator for one experiment, by the rule of `pruner.rs`, and ran 600 seeds with `--reboots --cramped`, half of them with a lower ceiling.
They refused 135 certificates and 40 other messages for lack of room, and had no violation. On the 300 seeds that were also run without it, the longest calm was the same.

By reading, a collector does not weigh the certificate that it makes itself. That is one batch of stuck locks at a time, and was not run.
