# Z17: An answer whose entries share a batch overruns the room, and holds up the rules

> 2027-01-02, `1c9b65e`. **Fixed.**

## How it showed

In the simulator, a validator with 10 KB of room fetched two parts of one long batch from a liar, and logged 394 KB.
A liar could also have a validator that is short of room go over one batch 1,024 times for one answer, which nobody need have asked for.

[The narrowing of L2](L2-spoiled-turns.md#the-fix) brought both, so no release has them.

## The cause

Only the first entry of a batch was weighed with that batch. But one with no news needs no room, and is not logged, so the batch came in with the next.
To see that an entry has no news takes a pass over its batch. An answer is cut short after 8 MiB of those, but the room was weighed before that.

## The fix

A batch is spared only once room has been taken for it. Entries that do not fit are gone over only up to 8 MiB, counted as if each were whole. The rest is asked for again.

## What it cost

Nothing while there is room.

## Tests

`a_part_with_no_news_makes_no_room_for_its_batch`, in `traps/parts.rs`, and `short_of_room_only_a_frames_worth…`, in `validator/room.rs`. Each fails without the fix.

## The independent attack

An independent model found no way past the room with shared batches, but two beside it, in the simulator. A receipt or a certificate could still bring in a whole batch unweighed ([Z181](Z181-a-certificate-brings-its-batch.md)).
And entries that were never logged could make a disk seem full ([Z180](Z180-copies-make-a-disk-seem-full.md)). Both are fixed.

By reading, a batch can be logged twice for one answer if it is forgotten halfway through, which takes two million transfers of other batches in memory. An archive's late receipts are not weighed, but an archive has no budget.
