# Z5210: A keyring's payment cannot be cancelled as its guide says

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows**: that wallet knows neither the id nor the sequence. `finish` says that nothing is pending. The keyring's next payment then sends it.
- **Cause**, as read: the transfer is only in the keyring's outbox, and `Keyring` has no `cancel`.
- **What might mend it:** add one, through the lent wallet.

No fix has been tried. **The test** is [its script](../../check/open-bugs/wallets/z5210_keyring_cannot_cancel.py), which is expected to show it.
