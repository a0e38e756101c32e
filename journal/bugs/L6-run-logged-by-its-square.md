# L6: A run that is delivered one receipt at a time is logged by its square

> 2027-01-02, `848d9f4`. **Open.**

## How it showed

In the simulator, 98 KB of transfers left a log of 30 MB at the one validator that had not voted on them.

## The cause

Each receipt holds its run so far, is news, and is logged whole, so that peers can fetch it as an entry that proves itself.

## The fix

None. Since [V4](V4-lopsided-logs.md) a log that fills alone brings a checkpoint, so this no longer halts anything. Answering `Busy` beyond a rate would leave a liar's own feed open, and a padded batch fills a log faster anyway.
The real fix is a record that extends an earlier receipt, which changes the store's format and what pruning must keep. We did not attempt it.

## What it cost

Nothing.

## Tests

`traps/trickle.rs` is expected to fail.
