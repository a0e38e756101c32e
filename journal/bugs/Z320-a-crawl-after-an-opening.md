# Z320: Payments that were sent with an opening went one at a time

> 2027-01-08, `bab063bd`. **Fixed.**

## How it showed

It was found by [attacking lanes](../incidents/attacking-lanes.md), before any release. A sender gave a gateway an opening and 320 payments together. With a round trip of 20 ms, 100 were confirmed in 2 s.

## The cause

Validators cut such a run after the opening, as too deep. The gateway took that for a depth of 1. It raises a depth by an eighth, which is nothing below 8, so it stayed at 1 for as long as the sender had anything in the pool.

## The fix

The gateway never believes in a depth below the 16 that every lane has ([`pool.rs`](../../crates/gateway-rules/src/pool.rs)).

## What it cost

Nothing. A staked sender's runs still start from 16, and grow by an eighth each time.

## Tests

`payments_that_were_sent_with_an_opening_go_in_long_runs_once_it_has_settled`, in [`lanes.rs`](../../crates/gateway-rules/tests/gateway/lanes.rs).

## The independent attack

Whoever found it wrote the fix. Nobody else has attacked that.
