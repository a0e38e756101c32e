# Z340: A payout was called paid without a receipt

> 2027-01-08, `635bbfac`. **Fixed.**

## How it showed

The service signed a payout of 1.00 and stopped. A transfer of 0.50 to someone else took its slot, and the receipt was pruned. At its next start the service confirmed the payout.

## The cause

When a gateway said `receipt_expired` and a quorum showed the slot settled, the service took its own transfer for the winner. That never pays twice, but it is wrong whenever the key has signed elsewhere.

## The fix

The payout stays `signed`, and the search goes on. A write-off, which used to refuse while anything was signed, now ends it: see [`write_off.rs`](../../crates/merchant/src/books/write_off.rs).
Confirming by itself whenever the sums agree would have needed no operator. But round amounts are common, so that is left to the operator's word ([Z341](Z341-a-write-off-trusts-the-sum.md)).

## What it cost

A service with no indexer, which is down with a run in flight until validators have pruned it, pays nothing more until an operator acts.

## Tests

[`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
