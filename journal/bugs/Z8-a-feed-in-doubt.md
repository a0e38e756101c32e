# Z8: The feed of an old disk in doubt passed for the one that it had lost

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

In the simulator, with four validators, in two ways. In each, a validator settled a payment, named the end of its log, and came back on an old disk, with a reboot, before anyone had followed it there.

- It had named that position in its report to a validator that had lost its disk. That one joined without the payment, and with one liar **the money was spent twice.**
- It had named it in a read's barrier. An honest peer then answered without the payment.

## The cause

[V1](V1-old-disk.md)'s start in doubt takes a new incarnation only when it joins, and serves its feed meanwhile. So an old disk filled the same indexes with other records, and a follower that read those took the position as reached.

## The fix

A validator signs its pages only once it has joined. While a peer's pages are unsigned, a follower [keeps the cursor that it had before](../../crates/validator-rules/src/follow/peer.rs). Only that counts for a barrier or a voter's report, and only that is logged.
When the pages are signed again, it goes on from that cursor, or from the start of a new incarnation's feed. Validators that start together still follow each other's unsigned pages. No message changed.

## What it cost

A barrier or a report that was not yet followed when its signer restarted counts only once that has joined again. After a reboot it never does, and is asked for again.
In the first case above, two of four have lost their disks, so both now wait, as in [K10](K10-lost-disk-beside-f-silent.md).

## Tests

`a_feed_in_doubt_does_not_stand_for_the_one_that_a_report_named` and `a_feed_in_doubt_does_not_stand_for_the_one_that_a_barrier_named`, in `traps/reboots.rs`, failed before the fix. The second also shows that the read ends, with the payment, after a plain restart.

## The independent attack

An independent model spent twice again, since unsigned pages came to count once the same incarnation signed one. That is [Z9](Z9-back-from-the-wrong-disk.md), and is mended, as is its twin [Z173](Z173-a-copys-feed-between-doubters.md).

Rolling reboots and kills held up no payment and no read, among four and seven validators, with up to `f` dark: `rolling_restarts_and_reboots_hold_up_no_read`. With `f` dark the disks were trusted, as K10 requires.

A cut still counts its proposer's unsigned pages. By reading, that can only waste a turn: a signer signs the state of its own ledger, and the chain rests on its undo horizon.
Also by reading, a validator in doubt gives clients no receipt, payment, export or account, and signs nothing.
