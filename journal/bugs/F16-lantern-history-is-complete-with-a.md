# F16: `lantern history` is "complete" with a row that never moved, and lacks the one that did

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A payment of 5.00 to Ann times out. Another device pays Bob 5.00 in that slot. For one `finish`, nobody shows the receipt, so the row becomes `settled`.
Later the gateway and the indexer are well. `history` exits with 0, and says that the rows add up. It lists 5.00 to Ann, who has nothing, and no payment to Bob.
The folder must already hold all its incoming rows. `payout` sends its user to this very check, and equal amounts are common in a payroll.

**Promise.** D50: no exit 0 from `history` with rows missing.

**Cause.** `crates/client/src/wallet/outbox.rs:468` adds up rows that have no receipt. So `crates/cli/src/history.rs:93-97` asks no indexer, and the sums agree.

**Repeats.** 3 of 3 runs. **Control.** If Bob is paid 6.00, it shows Ann's row as beaten, and Bob's as paid.

**The tester's idea for a fix.** Fetch the receipt of each `settled` row, and call the history incomplete while one is left.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f16_history_complete_with_a_wrong_row.py) shows it.
