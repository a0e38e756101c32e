# C19: A new key inherits the old key's outbox

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
`key.json` was deleted, and another key made there. It signed at the old key's sequence, and that transfer was pending for ever.

## The cause
The outbox was named for the network alone.

## The fix
The outbox records its owner, and a wallet refuses another key's. An older outbox takes its owner from its first row. One with no rows forgets its tally. The TypeScript store was already kept by account.

## What it cost
The outbox's format is 4.

## Tests
`a_new_key_does_not_inherit_the_outbox_of_another`, in `client/tests/sdk/wallet.rs`, which also upgrades an older outbox. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
With the owner's check taken out, its test failed. Outboxes that `8fbde3f` wrote were upgraded, and accepted for their own key.
