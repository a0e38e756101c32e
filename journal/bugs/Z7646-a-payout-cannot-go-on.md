# Z7646: After founding again, a payout with old rows cannot go on

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** It advised the same command for ever. `--paid-before` changed nothing, and `--not-paid-before` paid the old rows again. `lantern stake` advised an option that it lacks.

**The cause.** `--paid-before` looked only in today's outbox. A purchase of depth has a key, though a read has shown what it lacks.

**The fix.** `--paid-before` now takes old rows as paid, or those with the sequences that it names. The old outbox keeps that word, so no later run pays them, whatever its options. A row that has changed is refused. The advice says so, and a purchase is not asked about the past.

**What it cost.** On such a network a payout reads the old keys once more.

**Its test** is `a_payout_goes_on_with_its_payers_word_for_each_old_row`, in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
