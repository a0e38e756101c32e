# J22: After a lost disk, a validator may sign a second transfer where its first vote can never count

> 2027-01-09, `619b9194`. Rank 3. **A limit, by the proof below.**

## The proof, for a second reader

**The claim.** In any design whose vote takes one round trip, a validator that loses its store may sign a rival of a vote that it gave.

1. A sender gets A's vote for T, and shows it to nobody. A then loses its store.
2. A loses its store at that same moment, and was never asked.

Nobody but the sender can tell the two apart. In the second, the sender's next payment must get A's vote once A has recovered, since `f` others may go dark. So a rival of T gets that vote in the first.

*Its store* here is every place to which a validator writes a vote before that leaves. An earlier reader objected that an anchor could hold the locks. That would make the anchor a second half of the store, and the proof then holds for the loss of both.
So a design can make this fault rarer, but cannot survive it. Ours leaves the number of copies to the operator, who can mirror the volume. Its anchor holds one hash, and not 150,000 locks a second.

**It does no harm.** The two votes are by different lives, under different lineups, and the first lineup is void at `r` peers before the second vote. So no second certificate can form.

`a_vote_that_only_its_sender_saw_can_never_count_once_its_disk_is_lost`, in `traps/amnesia.rs`, checks that. The expected failure at the end of that file shows the second signature.

A second reader, which is a model, [accepted this proof](../runs/checking-the-proofs-again.md#accepted).

## Before that

The rest of this page is from before lineups.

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
