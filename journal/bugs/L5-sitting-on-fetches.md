# L5: A liar holds each fetch for 10 s

> 2027-01-02, `848d9f4`. **Partly fixed.**

## How it showed

A liar keeps junk in a follower's queue under the id of its fetch, so nobody else is asked. In the simulator, forty payments took 10 s to spread, and a download took 18 s and five starts.

## The cause

A fetch whose answer seems to wait in our own queue gets 10 s and not 2, for the sake of starved validators. Any long frame with that id counts, valid or not.

## The fix

The longer time holds only while other answers keep us busy: while those of over `f` peers wait, for 5 s after a slow one has brought news, or while blobs are being stored.
A first version asked instead for an answer with 256 new transfers. That made a starved laggard fetch things twice, and `sim/tests/starved.rs` caught it.

**What is left.** A liar that slowly serves one new payment every few seconds keeps followers busy, and its fellows get their 10 s again. So do liars beside a validator that is truly starved.
We considered counting only the first frame with each id, but liars can keep even that waiting by filling the queue with their answers to polls. Asking one more peer every 2 s would help,
but among 31 validators it can meet ten liars first.

## What it cost

A starved validator may fetch something twice, if its slow answers bring no news for 5 s.

## Tests

`traps/sitting.rs`. Its last case of fetching is expected to fail.

## The independent attack

The test of the open half stopped failing at `32b0445`, but the bug is still there. Since then a follower drops what it has from its lists, so a slow claim binds nobody once 16 entries or fewer are lacking, and each liar claims only four at first.
Forty payments spread in about 0.5 s among 4 to 16 validators, and in 10 s among 19 and 31. The test now has 22. We tried no further fix.
