# I9: An old or empty indexer answers as if it had caught up

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

With 100 transfers missing, a statement was 200 and a receipt was 404. The explorer showed a balance of 1000.00 for 99.00. This is also K7, where an indexer denied transfers that it had shown before it lost its disk.

## The cause

No answer but the status depended on holes, damage or the backlog.

## The fix

Each follower notes where its validator's feed ended, and when its cursor has got there. An indexer is current once it has stored that much of a quorum of voting validators' feeds, for 15 s. Otherwise, or with holes or damage, pages say `incomplete`, and statements, the volume, `/ready` and "not found" are 503. The explorer then shows no balance, and shows `damage`.

## What it cost

Those answers are refused for a second or two after each start, while no quorum is in reach, and for good if a hole cannot be filled. There is no override, since it could only give wrong answers. Pages still list all that is held.

## Tests

`candour.rs`, and `explorer.test.ts` in Chromium, which fails on the old explorer. With real processes and 24,259 transfers missing, the explorer showed no balance. In a default run of the outside check, no indexer denied a transfer, and D71 to D74 held.

## The independent attack

In Chromium, with real processes, the explorer showed no balance while 25,163 transfers were missing, nor while one altered row was set aside. Its overview named the damage. The first reproduction looks for the word "differ" there, and so
reports the bug whenever the scrub finds the damage before an audit does, and words it otherwise. That is a fault of the reproduction: both wordings were seen on the overview.

By reading: an indexer with a hole that nobody can fill still serves pages and the receipts that it has. Those are all that wallets and the merchant service need of it, and none of them treats a 503 worse than a 404. What is lost is
statements, the volume and `/ready`, even for accounts that the hole does not touch. So a new indexer on an old network needs a peer or an archive, and a load balancer that asks `/ready` will never use one that has neither.
One liar could prolong "not yet" for hours: see [I13](I13-a-checkpoint-nobody-holds.md). No way was found for a payer to make a hole, other than by outrunning the indexer until validators prune.
