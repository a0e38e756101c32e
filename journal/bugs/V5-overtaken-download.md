# V5: A laggard downloads a deleted checkpoint for ever

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

A validator came back far behind, began a download, and was paused or cut off while its peers made two more checkpoints. Nobody was faulty.
Without the fix: `ten minutes later it has begun 107 downloads, and has settled 0 of 25688`. It was also found as X2.

## The cause

A peer whose list of lacking entries was full was not polled, and a download stops the fetching that would empty it. Only a poll tells of a newer checkpoint.

## The fix

A peer whose list is full is polled all the same, whatever keeps it full (`follow/peer.rs`). So when a download is given up, the next is chosen from fresh news.

## What it cost

At first, one unused page from each peer every 3 s. Since the fix for R1, such a poll skips to the end of the feed, and its answer is short.

## Tests

`traps/standstills.rs` has the case with a cut and with a pause, and `validator/standstills.rs` with `SIGSTOP`. All three failed without the fix.

## The independent attack

It held, on the code as it is since [X4](X4-dripped-checkpoint.md). These were variants of the tests above, run once each and not kept.

In the simulator, the download was overtaken twice over; after a wipe; and while the laggard's own jobs were stalled. It was also overtaken just before one of its three peers crashed (with and without pruned logs), stalled, or began to lie in its feed and blobs.
Each time the laggard had caught up, and voted, within 9 s of its return, or once its jobs ran again.

With real processes, one holder was frozen as the laggard woke; and the laggard was killed in its download, and came back with one holder dead. A payment that needed its vote was made within 4 s.
No committee larger than four was tried.
