# U53: The shop's guide failed on a real network

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, by reading the guides. Its `merchant init` was refused, and so `scripts/check-package` failed.

## The cause

A real network needs `--send-log-table`, which the guide did not give.

## The fix

The guide asks for it first. `scripts/check-package` now passes.

## What it cost

Nothing.

## Tests

`the_shops_guide_sets_up_on_a_real_network` in `crates/cli/tests/genesis.rs`.
