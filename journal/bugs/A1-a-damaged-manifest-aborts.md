# A1: A damaged manifest ended a running validator

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. One bit went bad, and it aborted at the next cut.

## The cause

Deleting old blobs reads the manifest of the state that is kept, and took that to be always there.

## The fix

If a manifest cannot be read, nothing is deleted. The next checkpoint replaces it.

## What it cost

One more state may stay on the disk until then. The budget counts it.

## Tests

`a_validator_whose_manifest_is_damaged_while_it_runs_makes_the_next_checkpoint`.
