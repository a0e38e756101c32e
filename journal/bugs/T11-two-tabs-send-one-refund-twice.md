# T11: Two tabs send one refund twice

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

A model found it, as a tester of `619b9194`. An invoice of 10.00 was paid 15.00, and opened in two tabs. Each sent the 5.00 that it offered.

## The cause

Each form has its own idempotency key, and the server checked only what was left of the payment.

## The fix

A form carries the sums that it was drawn from, and the write that opens the refund compares them. `refund_late` had the same race with a person, and passes the same check.

Other forms had twins. An old "Resume" ended a later halt, whose reason nobody had seen, and is now checked in its write. An old "Approve", "It was paid" or "It was not paid" could answer a later question about its payout, and is now checked just before.

## What it cost

Whoever is second opens the page again. So does whoever sends an approval twice.

## Test

[`dashboard.test.js`](../../crates/demo/tests/dashboard.test.js), in Chromium, for refunds and resuming.
