# O6: `genesis verify` takes three things that `assemble` refuses

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `genesis verify` said "Verified" of two operators with one name or one endpoint, and of a balance that no key can spend.

## The cause

Only `assemble` made those checks.

## The fix

`verify` compares the descriptors too, and both commands read balances with one function. Without `--balances` it cannot judge a keyless address, since a state omits the empty account whose stake that may be.

## What it cost

A folder with such a fault, which `8cf3c353` could assemble, no longer verifies. Its network runs as before.

## Tests

`an_operator_catches_namesakes_and_money_that_nobody_can_spend` in `crates/cli/tests/genesis.rs`.
