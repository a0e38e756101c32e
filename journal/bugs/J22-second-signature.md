# J22: After a lost disk, a validator may sign a second transfer where its first vote can never count

> 2027-01-09, `619b9194`. Rank 3. **Open.**

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** It is [a stated limit](../../docs/security.md#old-and-lost-disks). Its test checks that the first vote can never count. The rest of this page is from before.

## With an anchor

The argument below covers only a validator with no anchor. With one, each vote already waits for a commit, so the anchor could hold the locks. That would put every transfer into the database, and was not tried.
`an_anchored_validator_signs_no_rival_of_a_vote_that_only_its_sender_saw`, in `traps/amnesia.rs`, is expected to fail.

## How it showed

A sender gets one validator's vote, and shows it to nobody. That validator loses its disk, recovers, and votes for a rival. The sender holds two of its signatures for one slot.

## The cause

No honest party knows of the first vote, so the validator cannot tell this from a slot in which it never voted. To refuse both, it would have to refuse every account's next transfer for ever.
To have peers record each vote before it leaves would add a round trip, which makes this another protocol.

## The fix

None. The first vote's batch is behind a quorum's fence, so it can never be part of a certificate, and no money is spent twice.

## What it cost

Nothing.

## Tests

Expected to fail: `a_vote_that_only_its_sender_saw_binds_a_validator_that_loses_its_disk`. It first checks that nobody will vote on the first batch.

## The independent attack

The argument holds, by reading: the runs with and without the first vote differ only in the lost disk and in what the sender keeps. To count the two signatures as proof of a lie would therefore be wrong.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof holds with no anchor, but an anchor could hold the locks.
