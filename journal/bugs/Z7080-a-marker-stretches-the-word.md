# Z7080: A keyring's marker stretches `not_paid_before`, and one id is paid twice

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z5203](Z5203-two-ids-one-transfer.md), which had brought it. No release has it.

**How it showed.** Two keyrings were asked for one id with a reference, at once, each on a true `not_paid_before`. Both said paid, and the payee got it twice, in 20 tries of 20.

**The cause.** Both signed the id's marker. The slower then read again, and saw the other's payment. The word was pinned to the first doubt, which came only now, so it covered that payment. Before markers, signing had ended the word.

**The fix.** A transfer with the asked contents, just after the id's marker, is the payment, as it already was in another account. And once a call has signed a marker, the word covers nothing new. The first also spares the slower copy an `Unsure`.

**The cost.** A payment with a marker looks through its own account's look-alikes too, in the query that it already made.

**The test** is `a_transfer_that_follows_an_ids_marker_is_its_payment_whatever_the_word`, in `client/tests/sdk/keyrings.rs`.
