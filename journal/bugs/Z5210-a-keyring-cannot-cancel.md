# Z5210: A keyring's payment cannot be cancelled as its guide says

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows**: that wallet knows neither the id nor the sequence. `finish` says that nothing is pending. The keyring's next payment then sends it.
- **Cause**, as read: the transfer is only in the keyring's outbox, and `Keyring` has no `cancel`.

**Fix.** `Keyring::cancel`, in Python too. No other folder can know the transfer, so the guide's way could not be mended. The payment is handed to the account's lent wallet as cancelled, and every later call for that account ends that first.
The call then goes on as a repeat of the payment would, and says "cancelled" only where that would sign. So an id that another folder has paid is reported as paid.

**Cost.** One new method. It waits for a call that is under way for the account, and does not interrupt it. Once a payment is called off, its id is forgotten, and a second `cancel` finds none.

**Test.** `a_cancelled_payment_is_never_sent_again_and_its_id_is_free` and `an_id_that_another_folder_has_paid_is_not_called_cancelled`, in `crates/client/tests/sdk/keyrings.rs`, and the story `cancel_in_place`. The bug's script assumed the guide's way, and is deleted.
