# Z5201: A keyring signs a row that anyone wrote to its outbox

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** One `INSERT`, with no passphrase, had the owner's next payment first send 900.00 to a stranger. The hook was not asked.

**Cause.** To send a pending row, the keyring signed its transfer again.

**Fix.** It sends the stored signature, once that verifies under the account's key. Any other row is dropped, as an old copy of the folder would lack it, and gateways are asked for locks.

**Cost.** One check of a signature for each row that is sent again.

**Test.** `it_signs_no_row_that_it_finds_in_its_outbox`, in `client/tests/sdk/keyrings.rs`.
