# O11: `VaultLacksReceipts` did not fire for a validator that was away

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. It counted the miss before the first scrape. Prometheus saw 1, 1, 1.

## The cause

The alert needed the counter to rise between two samples.

## The fix

A gauge has the time of the last miss, and the alert fires for an hour from then.

## What it cost

One metric.

## Tests

A case in `deploy/alerts.test.yml`, and `receipts_that_a_checkpoint_skips_are_reported_at_once`.
