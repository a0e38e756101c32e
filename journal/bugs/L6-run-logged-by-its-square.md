# L6: A run that is delivered one receipt at a time is logged by its square

> 2027-01-02, `79a8f58`. **Fixed.**

## How it showed

In the simulator, 98 KB of transfers left a log of 30 MB at the one validator that had not voted on them.

## The cause

Each receipt holds its run so far, is news, and is logged whole, so that peers can fetch it as an entry that proves itself.

## The fix

A receipt of over 16 transfers is logged as what it adds to a shorter one for the same run, in a new kind of record ([`long_runs.rs`](../../crates/validator-rules/src/replica/long_runs.rs)). It is made whole when it is read, and checked against its hash.
It extends one that added at least twice as much, so reading it takes a dozen records at most. Pruning keeps those, as it keeps a certificate's batch. This holds however the receipt came, so a liar's feed gains nothing.

The twin was in votes. A run that grew by one transfer in each batch was logged whole each time, and that needed no certificate. Now a vote logs a long run only from its first lock that changed.

An earlier attempt paced such receipts with `Busy`. A sender that delivered one a second beat it, with 31 MB at every honest validator, so it was not kept.

## What it cost

**The store became version 3, in one step, so a validator cannot go back to `8fbde3f` with its store.** It must recover from its peers, which is less than D77 promises.
An independent model tried that among four real validators of `8379158`. The old build refused the store, voted 7 s after a start without it, and then carried a payment that needed its vote.

Peers still fetch each receipt whole, and those that are parked are logged whole again at a checkpoint, within the room for parking. A certified *batch* is still logged whole for one new transfer, though each of those takes its own round of votes.
That is how a sender [fills a log](V4-lopsided-logs.md), and lays in the stock that [Z10](Z10-no-room-to-catch-up.md) needs.

## Tests

`traps/trickle.rs`. Its first test was expected to fail, and now passes. The second reads every receipt back through checkpoints and restarts. The third is the twin's, and fails without that fix.

## The independent attack

It found that such receipts no longer brought a checkpoint nearer, though a restart replays each whole ([Z11](Z11-replay-by-the-square.md), now fixed). It lost no receipt and no lock.

- `no_receipt_that_was_acknowledged_is_lost…`, in `traps/extending.rs`, mixes power cuts, partitions, pruning and installs. It passed 500 seeds, with 1,402 downloads begun. CI runs twelve.
- `validator/long_runs.rs` kills a real validator, and then reads each receipt whole from its feed. Its peers catch up from that.
- The simulator's own runs are too short for the new records. So it was built to log every vote and every receipt in part where it could, and ran 400 seeds in each of seven mixes of modes. No promise broke. Few of those seeds extended a receipt.

By reading, only the validator itself decodes its records. Peers, gateways, indexers and `lantern audit` get whole entries, as before. No older build was run against these.
