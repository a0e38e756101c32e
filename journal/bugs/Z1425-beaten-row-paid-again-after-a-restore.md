# Z1425: a beaten row that was paid under a new id was paid again after a restore

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A beaten row was paid under a new id, as the command advises. A restored folder ran the payout again, and paid the row.

**Cause.** Only the first folder knew that the row's key was spent.

**Fix.** For a payout that has begun, that of [Z1074](Z1074-cancelled-row-paid-twice-by-the-advice.md). A single id, or a payout of which no row was paid, leaves no stamp. Its history is the same as one in which the id is new, so the wallet answers `unsure` to both: `check_renamed` refuses a stamped payment if an unnamed transfer from elsewhere, after the first slot, paid its recipient its amount.

To let a beaten id be paid under its own name would not mend histories that exist. Nor would a marker in the history. Neither was built.

**Cost.** It is a large one. After a restore, or beside a second device, each new id that repeats an old recipient and amount needs `--not-paid-before`, as next month's wages do. A stamped payment scans the outbox once more.

**Test.** `a_beaten_id_that_was_paid_under_another_is_not_paid_after_a_restore`, in `crates/client/tests/sdk/once.rs`.

Its tester then found [Z2016](Z2016-after-a-restore-the-second-run-of.md).
