# Judging an entry without fetching it

> 2027-01-01, `1ca52a8`. **Partly holds.** Entries are still judged by which transfers they certify. A source of useless ones [is no longer
> rested](attacks-played-out.md#feeds-made-slow-to-follow).

## The problem
A [hostile reading](hostile-review.md) found that one liar could stop reads and checkpoints. By varying its own vote it made
different entries of one batch for each validator. Honest feeds listed them all. Each peer then fetched every one with its whole
batch, found no news, and rested the honest source. The starting design had warned "judge what is lacking by transfer, not by
batch". We had thought that an id over the shortfalls did that. It avoids *missing* anything, and does nothing about waste.

## Options
Only the last was built. The others fell by arithmetic, for 100 validators and batches of 8,192.
- **Fetch the certificate alone.** 5 KB and not 786. But each still costs a quorum of signatures and a pass over the batch, some
  2 ms, for each of 66 sources. And 33 liars can bloat one to a megabyte.
- **Take few certificates for each batch.** One for each validator is already enough for the attack.
- **List what was news at the source.** That is the smallest description, and bounded by the batch. But it cannot be checked, so a
  verdict would hold for one feed only, and cuts would need a second way to name transfers.
- **List the outline: the header and the shortfalls.** The id is the hash of exactly that, so it cannot lie, and one verdict serves
  for every feed and for cuts. Chosen.

## What was built
A page lists each recent batch by its outline. A follower that has the batch looks only at the runs that it has not yet seen settled.
If the outline covers none of them, the entry is as good as held, and is remembered for nine seconds in case a cut names it. A batch's
entries are asked of one peer at a time, and singly until the follower has the batch to judge them by. A source that is resting is still judged.

We thought that the attack also ends by itself, since honest validators finish their locks within seconds. They cannot if the sender
equivocates.

The test that found the hole, `a_batch_certified_by_degrees_blocks_no_read_and_spoils_no_cut`, now passes unchanged. The price is
that a listed entry takes about 130 bytes and not 40, in each of 99 feeds.

The batches to judge by are kept apart from those lately sent for a vote, though the limits are alike. One map for both would be no
simpler. These include fetched batches and count from the first entry. Those count from the vote, and forgetting one makes its locks overdue.

## The second try
We believed that only thousands of certificates a second could still outrun a follower. The
[next reading](hostile-review.md#a-fourth-reading) did it with 50, and left two failing tests. Both now pass unchanged.

- A liar padded its shortfalls, so that each outline took 32 KB. An outline is now a bit for each leaf: at most a kilobyte, with no
  room for padding. Judging became simpler too, since the follower keeps the same bits for what it has yet to see settled.
- A batch that the follower never saw cannot be judged, and fetching it rested an honest source as if all 99 were wasting at once.
  We first shared the allowance among those that had lately wasted any, and [a few bytes each](hostile-review.md#a-fifth-reading) defeated
  that. A source now rests until all waste so far is paid for, or for its own part if that is sooner. That at most doubles the waste.

## What is left
Real news must still be fetched by everyone, with its batch, and both allowances can be outrun by
[a stronger attacker](../../docs/security.md#known-limits). Votes keep their share of the processor. Reads and checkpoints wait. Fees,
or a ration on deliveries from strangers, would be the cure. Neither is built.
