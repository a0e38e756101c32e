# Z7088: An account's own look-alikes hide an id that another account paid

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7080](Z7080-a-marker-stretches-the-word.md), which had brought it back. 0.3.0 pays such an id again with no look-alikes at all.

**How it showed.** One account paid an id. Another paid the same payee the same amount 260 times. A restored keyring then paid the id again from the second.

**The cause.** The search for an id tries 256 look-alikes. It had begun to take the paying account's own, which used those up before they were passed over.

**The fix.** The query takes an own row only if it has the asked reference and follows the id's marker. That costs nothing more.

**The test** is `an_accounts_own_lookalikes_hide_no_id_that_another_has_paid`, in `client/tests/sdk/keyrings.rs`.
