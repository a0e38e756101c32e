# Z9: A copy's feed passed for the whole disk's, once that was put back

> 2027-01-02, `205baac`. **Fixed.**

## How it showed

In the simulator, with four validators. One booted on an old copy of its disk, as when the wrong volume is mounted, and its peers followed it. Before it could join, its operator put the whole disk back, and truly vouched for that.
Only the whole disk had a certain payment, and no peer ever fetched it.

- A quorum read lacked that payment, and had no flag (P8).
- A validator that had lost its disk joined without it, and with one liar **the money was spent twice.**

By reading, a failover to a standby that lags, which is called off before that joins, does the same with nobody's word. The first machine still has its witness.

## The cause

[Z8](Z8-a-feed-in-doubt.md)'s fix held unsigned pages back only until the same incarnation signed one again. It took that to show that the disk had been whole. But the disk that signs need not be the one that was listed,
so followers skipped every index that the copy had used.

## The fix

Unsigned pages never come to count. When the pages are signed again, a follower [goes back](../../crates/validator-rules/src/follow/peer.rs) to the cursor that it had before them, and has the rest listed again. No message changed.

## What it cost

After a peer's restart, each follower polls it once more, and is told again of what it logged while it caught up. A barrier or a report of that peer's waits for that. It was not measured on real processes.

## Tests

`a_copys_feed_does_not_stand_for_the_whole_disks_in_a_read` and `a_copys_feed_does_not_stand_for_the_whole_disks_in_a_recovery`, in `traps/reboots.rs`, failed before the fix. Each ends with the payment in hand.
`peers_that_followed_a_copy_still_fetch_what_only_the_whole_disk_has`, in `cli/tests/validator/reboots.rs`, does the same with real processes. With the binary of `8379158`, the peers never settled what the whole disk had.
`rolling_restarts_and_reboots_hold_up_no_read` shows that a payment and a read still take under 2 s, straight after a validator has joined.

## The independent attack

An independent model found the same fault in indexers. That is [Z73](Z73-an-indexer-follows-a-copy.md), and is mended.

A second reviewing model spent twice again, in the simulator, between two validators in doubt. That is [Z173](Z173-a-copys-feed-between-doubters.md), and is mended.
Its 1,600 random swaps of disks gave no second receipt and no stale read where the other voter was wiped or cut off.

The rest was by reading. A follower logs only its sure cursor, also when it installs a checkpoint. A page counts only for the poll that it answers, and a glance moves no cursor.
A gateway's feeds are served only by a validator that votes. A liar that signs every other page has only its own feed listed again, and no more often than full pages would.

An archive does export the log of a peer that has not joined, and may then skip those indexes of the whole disk's. It still knows which receipts it lacks, and asks every other peer for them. That was left as it is.
