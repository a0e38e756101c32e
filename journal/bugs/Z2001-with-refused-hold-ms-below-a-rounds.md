# Z2001: With `refused_hold_ms` below a round's time, an unfunded transfer waits 30 s, and gets `pending`

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing [Z1892's fix](Z1892-a-stale-not-yet.md). Validators were 200 ms away, and `refused_hold_ms` was 150. An unfunded transfer got `pending` after 30 s, where the build before said `insufficient_funds` in 0.7 s.

## The cause

A round that outlasted the hold was taken for a stall, and began the hold again. Here every round did.

## The fix

Such a round must also take twice as long as the one before, or 3 s. With the default hold, nothing changes.

## What it cost

With a short hold, the reason takes two rounds.

## Tests

`a_hold_that_is_shorter_than_a_round_soon_ends_in_a_reason` in `gateway-rules/tests/gateway/paying.rs`.
