# Z5200: An indexer's 404 hides a keyring's deposit

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** The first of two indexers answered `not_found`. A deposit from before its account was opened never came, and `missing` stayed empty.

**Cause.** Any 404 became `NoReceipt`, which the keyring did not forgive, so each round ended before the next indexer.

**Fix.** Only a request for a receipt can end as `NoReceipt`. Indexers are asked side by side, so a dead one no longer holds up the others for 30 s, which was Z5007.

**Cost.** Each indexer is asked for a lacking account, and not only the first.

**Test.** `an_indexer_that_denies_an_account_hides_no_deposit`, in `cli/tests/keyring.rs`.
