# Z1800: A lookup says `not_found` just after the receipt was given

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. One validator was 200 ms away, and someone asked for a slot's receipt just before it was paid. A lookup that began after the payer had that receipt got 404, ten times of 20.

## The cause

Askers for one slot share a lookup. One that joined it late was given the denials that it had gathered before the transfer was paid.

## The fix

Whoever joins a lookup that ends in `not_found` gets a new one.

## What it cost

Such an asker waits for up to two lookups.

## Tests

`denials_from_before_a_receipt_do_not_answer_a_lookup_that_follows_it` in `gateway-rules/tests/gateway/lookups.rs`.
