# L5: A liar holds each fetch for 10 s

> 2027-01-02, `79a8f58`. **Fixed.**

## How it showed

A liar keeps junk in a follower's queue under the id of its fetch, so nobody else is asked. In the simulator, forty payments took 10 s to spread, and a download took 18 s and five starts.

## The cause

A fetch whose answer seems to wait in our own queue gets 10 s and not 2, for the sake of starved validators. Any long frame with that id counts, valid or not.

## The fix

The longer time holds only while other answers keep us busy: while those of over `f` peers wait, for 5 s after a slow one has brought news, or while blobs are being stored.
A first version asked instead for an answer with 256 new transfers. That made a starved laggard fetch things twice, and `sim/tests/starved.rs` caught it.

That left a liar that slowly serves one new payment every few seconds, which keeps followers busy, so that its fellows get their 10 s again. No reading of our own queue can tell that from being starved, so the follower now finds out.
Once a fetch is 2 s old, each peer that has nothing else to give is asked for one of its entries: a *hedge*. If that answer is read within a second, the next hedge asks for four times as many. If not, that peer gets none for 10 s.
Hedges do not keep each other out, so liars cannot take them in turn.

## What it cost

A starved validator may fetch something twice, if its slow answers bring no news for 5 s. It may also fetch one entry more from each peer in every 10 s. One with time to spare may fetch what liars sit on several times over.
A liar can still hold a fetch for 2 s.

## Tests

`traps/sitting.rs`. `many_liars_that_keep_fetches_unread_do_not_delay_a_busy_follower_for_long` was expected to fail, and now passes. It passed among 19, 31 and 46 validators too, in one run that is too slow for CI. `starved.rs` passes unchanged.

## The independent attack

Since `32b0445`, a slow claim binds nobody once 16 entries or fewer are lacking, which hid the bug among up to 16 validators. So the test has 22. The hedges were attacked only by reading, which found no more duplicates than the cost above.
