# Z7321: An id is taken for another spelling of itself

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, when `many_processes_share_one_wallet` failed in two of seven runs of its file on an overloaded machine.

**How it showed.** Of two `lantern pay --id 2` from one folder, one said `unsure`: "the same recipient was paid the same amount under the id "2"". Nothing was paid twice, but its advice was to add `--not-paid-before`.

**The cause.** `check_spelling` found the id unsigned in one transaction, and looked for ids like it in another. The other process signed in between.

**The fix.** The second transaction looks for the id itself first. That costs one lookup.

**Test.** `an_id_that_is_signed_during_its_own_check_is_not_taken_for_another_spelling`. Without the fix it failed in three runs of five, since it cannot force the order of two transactions.
