# KN3: An old keyring folder pays an id again from another account

> 2027-01-10, `6b8a55a2`. Rank 1. **Partly fixed.**

**Found by** a model that listed what the guides admit.

**How it showed.** A withdrawal was paid from account 0. An old copy of the folder, or one from the phrase, was asked for it from account 1, and paid it again.

**Cause.** A keyring fetched only the history of the account that it was asked about, and a stamp depends on its account.

**Fix.** Before it first signs, a keyring reads every account and fetches the receipts that it lacks. It is unsure while one is not shown. Transfers from elsewhere with the same payee and amount are then tried for the id's stamp or marker, and a match is `KeyReused`.

**What is left.**

- Another folder pays after this one has caught up, or has only a pending transfer. Two accounts share no slot, so no quorum can choose between them. To route every id through one account would cap the keyring at one account's rate.
  To read every account again whenever a keyring goes from idle to paying would leave only folders that pay at the same time. That was weighed, and not built: a lone payment would wait for a read of each 1,024 accounts, so it could serve only small keyrings.
- With over 65,536 accounts, the read is spared if the outbox is the very file that last caught up. Otherwise each restart of a million would stall for as long as it takes to read them all. A disk that goes back in place evades that.
- Only the newest 256 lookalikes are tried, since a million accounts may have paid one fee. A stamp that is the same for all accounts would need no bound, but no wallet or earlier release would know it.
- A payment with a reference that 0.3.0 made has no marker.

**Cost.** The first new payment after a start waits for one read of each 1,024 accounts. After a restore it waits for all their receipts, and with no indexer every account is unsure, where only those with a past were.

**Test.** `client/tests/sdk/keyrings.rs`: `an_old_folder_and_a_new_one_refuse_…`, `it_is_unsure_while_nobody_shows_…`, and `two_folders_that_are_open_at_once_…`, which is expected to fail.
