# Z126: A payment fails with "UNIQUE constraint failed" if the history is newer than its read

> 2027-01-02, `6e131f1`. **Fixed.**

## How it showed
A restored wallet read its account, and then asked an indexer. Another copy paid in between. The command ended with `cannot use the wallet's outbox: UNIQUE constraint failed: sent.sequence`. Nothing was paid twice.

## The cause
The indexer's page put the new transfer in the outbox. Since [Z85](Z85-slow-wallets-on-a-starved-machine.md) the command used its earlier read again, and chose that same slot. The outbox refused it.

## The fix
A read is not used again once the outbox holds a slot that it did not count.

## What it cost
One more catch-up, in that case only. By reading, a single call of Rust's `pay` can still end this way, as it could before Z85's fix. It stores and sends nothing then, and a repeat works.

## Tests
`a_history_that_is_newer_than_the_read_does_not_fail_a_payment`, in `cli/tests/hostile_gateways.rs`, failed before the fix.

## The independent attack
It held. While a restored folder waited for its indexer, another copy made the very same named payment, or the same payout, or a different payment beside a payout. Each command succeeded, and nothing was paid twice.

## The rest

2027-01-09. A call that finds its slot taken by such a page now makes its review again. `a_history_that_is_newer_than_the_read_does_not_fail_a_call`, in `crates/client/tests/sdk/indexers.rs`, failed before.
