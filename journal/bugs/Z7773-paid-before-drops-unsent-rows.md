# Z7773: `payout --paid-before` drops rows that were never sent

> 2027-01-10, `889ce4f8`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** A payout of 1,500 rows was killed at 49, and the network was founded again. `--paid-before` left out every row for good, and exited with 0. The error also advised two flags that cannot be given together.

**The cause.** A payout signs all its rows first, and the word covered any signed row.

**The fix.** With no range it covers only rows that have a receipt. The others stay `unsure`, and the error gives their sequences, and the two runs that settle them. The flags still exclude each other: together they would pay again, unseen, a row that went through just before the kill.

**What it cost.** After a kill the payer must find out about the rows with no receipt. In one run of the tester's script 129 rows were paid, and one had its receipt. The script then says, falsely, that the rest were not paid, and 128 are paid twice.

**Its test** is `a_bare_word_drops_no_old_row_that_has_no_receipt`, in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
