# U35: some defaults carry risk

> 2027-01-09, `619b9194`. Rank 3. **Not shown to be a bug.**

## How it showed

A model listed it, from the documents of `619b9194`. The fast signature verifier is marked alpha. Validators' keys are in the clear unless encrypted. The indexer and the merchant service need a proxy for TLS. A stamp confirms an id to whoever guesses it.

## The cause

Each was a choice, and [the page on security](../../docs/security.md) or the wallets' guide states it.

## The fix

None. Nobody has shown that one breaks a promise.

## What it cost

Nothing.

## Tests

The fast verifier is held to the verdicts of another.
