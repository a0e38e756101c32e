# Z5211: The command signs a rival in a keyring's own folder

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A keyring had a payment of account 0 pending. `lantern pay` in its folder signed another for that slot.

**Cause.** Each had an outbox and a lock of its own.

**Fix.** No wallet signs a payment in a folder that has a keyring's outbox, and no keyring opens one in which a wallet has a payment pending. A folder that has both still opens, so that the wallet can finish.

**Cost.** One look at the folder for each signing.

**Test.** `a_wallet_and_a_keyring_do_not_sign_from_one_folder`, in `client/tests/sdk/keyrings.rs`.
