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
