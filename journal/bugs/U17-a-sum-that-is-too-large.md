# U17: A `held` that is too large hides payments

> 2027-01-09, `619b9194`. Rank 2. **Fixed,** by [withdrawing `held`, and proving the opening balance](#the-end).

## How it showed

A model listed it from the documents of `619b9194`. A subscriber resumed with a `held` that was too large by what it had missed, as one copied from a read is. It got no gap, and not even the receipts that validators still kept.

## The cause

A validator that has credited just that sum vouches at once, and `f + 1` vouches dropped every loss and every unread stretch.

## The fix

A stated sum makes each feed [needed](Z1000-after-a-gap-the-feed-stops.md), so it excuses only stretches that are gone.

**What is left.** Such a sum still hides a true loss. The subscriber sends the same bytes as one that does hold those payments, and validators give the same answers. To tell them apart it would have to show its receipts.

**Proof.** An account is paid 7, and all validators prune that. One subscriber took the receipt, and stopped before it stored its cursor. Another never saw it, and copied 7 from a read. Both resume from the same cursor with `held=7`, so both get the same events.
The first is promised no gap. So the second gets none, unless `held` is withdrawn. The SDKs do not send it: they add up the receipts themselves.

## What it cost

A subscriber that states a sum has every validator's log read from its cursor.

## Tests

In `gateway-rules/tests/gateway/feed.rs`, `a_sum_that_is_too_large_skips_no_receipt_that_is_still_kept`. `a_sum_that_is_too_large_hides_no_loss` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since it is our choice that `held` is a sum, and a digest of the receipts could not be copied from a read.

## The end

On 2027-01-10 `held` was [withdrawn](../decisions/a-feed-is-proved-by-its-client.md), so no sum that a subscriber states can hide a gap at a gateway. The tests above went with it, and `pruned_history_is_reported_as_a_gap` is what remains.

The SDKs had a twin: an opening balance that was too large disproved every gap. A proof now fails if more is said to be held than a quorum has credited. See `a_sum_that_is_too_large_disproves_no_gap`, and TypeScript's "is reported if what is held is overstated".
An opening balance that was too large by no more than what was missed still hid that much. So one above zero now disproves a gap only once an indexer has proved it against the genesis. Until then the answer is `gap`, which is "not known".
A caller that read the genesis state itself, as `lantern watch` does, says so with `trusting_opening`. That also spares a long list, whose proofs take a chunk of the state for each account.

A gateway could serve the same proof, and spare the indexer. We did not build that: it need not hold the state, and each answer is megabytes.
The tests are `an_opening_balance_disproves_a_gap_only_once_…` in `client/tests/sdk/gaps.rs`, and three scenes in TypeScript's `gaps.test.ts`. Python calls Rust's.
