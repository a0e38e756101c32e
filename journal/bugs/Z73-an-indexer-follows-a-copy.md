# Z73: An indexer took a copy's feed for the whole disk's

> 2027-01-02, `92ffc25`. **Fixed.**

## How it showed

With a real indexer and scripted validators, as in [Z9](Z9-back-from-the-wrong-disk.md). A validator booted on an old copy of its disk, and the indexer followed it. Before it joined, the whole disk was put back.
That had a payment at an index which the copy had used, and the indexer never fetched it.

No money was at risk, and another validator's feed brings such a payment once that one has it. But by reading, until then the indexer counted the first validator towards the time as of which it holds everything.

## The cause

Z8's and Z9's fixes taught validators not to count unsigned pages. An indexer reads the same pages, and stored its cursor after each.

## The fix

An indexer still [takes in what unsigned pages list](../../crates/indexer/src/follow.rs), but they move no cursor, and note no skipped stretch. When the pages are signed again, it goes on from where it stood. No format changed, and `8fbde3f` signs its pages in the same way.

## What it cost

After a validator's restart, an indexer is told again of what that one logged while it caught up.

## Tests

`a_copys_feed_does_not_stand_for_the_whole_disks`, in the indexer's `sources.rs`, failed before the fix. It also shows that unsigned pages are still followed. For it, the suite's scripted validators now sign their pages once they vote, as real ones do.

## The independent attack

An independent model ran that test with a crash of the indexer between the copy and the whole disk, with and without pruning. It still ended with every payment.
By reading, [Z173](Z173-a-copys-feed-between-doubters.md) has no twin here, since an indexer never counts an unsigned page.

Another ran real processes of `bbf38ff`, with an indexer that could reach only one validator. That booted on an old copy of its disk, and stayed in doubt for some seconds, since two peers were paused. Then the whole disk was put back.
This was done four times, twice with thousands of payments in between, and twice with the indexer killed on the copy. Each time it ended with every payment once. These runs withheld no certificate, so they show mainly that the fix stalls nothing.
By reading, an export cannot move the cursor on a copy either, since a validator exports to strangers only once it votes. Nothing was found.
