# Z223: The test of an overtaken download needed a fast disk

> 2027-01-03, `d616f23`. **Fixed.**

## How it showed
With about 6 ms added to each sync, `a_download_that_is_overtaken_by_newer_checkpoints_moves_on_to_them` failed in two runs of four. It waited in vain for its first checkpoint. It did not fail on this machine's own disk.

## The cause
Both faults were in the test's set-up.

- Signers must [compute a state within a turn](../../docs/design.md#turns). The test's turns last 1.5 s, and its state has about 500 chunks of eight accounts, each of which is synced. That took 6 s or more.
  A build that overruns is not dropped, so three signers that had begun on different cuts stayed out of step. With the fourth down, no cut got a quorum.
- One validator may miss a checkpoint that the others make, if it has begun on a later cut before the last signature comes. The test allowed for that in its second wait. Its first looked only at validator 0.

## The fix
The three validators that make the checkpoints skip their syncs, as nothing in this test cuts the power. The one that downloads still makes its own. The first wait takes a checkpoint of any of the three, and the second still needs it at all of them.

## What it cost
Nothing. No limit, workload or assertion changed.

## Tests
The mended test passed 28 times on an overloaded machine. Ten of those runs had about 16 ms added to each sync, and in eight all its processes were paused now and then.

## The independent attack
An independent model read the changes, and [found them as strict](../replaced-tests.md#the-overtaken-download-no-longer-needs-a-fast-disk). They were not attacked in any other way.
