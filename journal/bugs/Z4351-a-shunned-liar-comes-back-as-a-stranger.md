# Z4351: A shunned liar stops checkpoints as a stranger

> 2027-01-10, `bea2f6a2`. **Fixed.** It was in no release.

## How it showed

A batch's first certificate passed the meter, whoever brought it. A shunned liar can still vote in private, so it put each transfer of its stock in a batch of its own. Before each cut a stranger showed one victim 2,048 such batches, and then their certificates.
With the liar shunned and `deliveries_per_s = 4`, the simulator lost all three turns that it played. So the runbook did not end [L2](L2-spoiled-turns.md), and the attack took no more accounts than before.

## The fix

While a validator shuns anyone, [a stranger's first certificates are metered too](../../crates/validator-rules/src/replica/settling.rs). The same attack then lost none of six turns. Nothing changes while nobody is shunned, since a liar then has its feed.

To make it free only if we voted for the batch, or only while the batch is new, would not do. The victim can be a voter, and old locks can be voted on afresh. That is only argued.

## What it cost

**While anyone is shunned, most certificates of a gateway that is not listed are dropped.** Its payments still get their receipts, but settle only as validators finish them, which each does for 20,000 a second at most. A new validator lists no gateway, so the runbook now says to list them first.
In the simulator, a thousand such payments at about 100 a second had all settled 455 ms after the last. No higher load was tried, and no real process.

## Tests

`a_shunned_liars_stock_of_small_batches_stops_no_checkpoints` in [`stocks/shunning.rs`](../../crates/sim/tests/stocks/shunning.rs), which failed without the fix, and `an_unlisted_gateways_payments_settle…` beside it.
