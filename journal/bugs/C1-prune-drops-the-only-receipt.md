# C1: `prune` deletes the only copy of a receipt

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
With the indexer down, `lantern prune` dropped a receipt. Validators pruned theirs, and it was gone for good.

## The cause
It checked only that an indexer's URL was configured.

## The fix
`Wallet::prune` reads the account's history from each indexer, and drops only receipts that one has just shown, verified. If it keeps any, the command exits with 3. The TypeScript wallet never drops a receipt.

Nothing can stop an indexer from losing a receipt after it has shown it. The guide says to prune only against one that you trust to keep it.

## What it cost
One pass over the account's history, and the timeout for each indexer that lacks something.

## Tests
`a_receipt_is_pruned_only_once_an_indexer_shows_it`, in `cli/tests/restoring.rs`. Outside testing's case failed before the fix, and passed after it.

## The independent attack
`lantern prune` ran on a real network, against indexers that said 404 or 503, hung, gave empty pages once or for ever, left out the proofs, forged them, or gave another account's. It dropped nothing, and exited with 3 by its timeout.
One that showed a single receipt again and again had that one dropped. One that said 503 twice, and then answered, had the rest dropped.
