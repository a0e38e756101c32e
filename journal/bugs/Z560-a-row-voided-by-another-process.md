# Z560: A row that another process made void was paid twice

> 2027-01-08, `955fbc83`. **Fixed.**

This is [Z493](Z493-a-row-voided-between-runs.md) between two processes on one folder. One passes over a held row in its review. The other finds that another copy's transfer for that very row has won, and makes ours void. The first then signs it anew.

Every way of signing now counts the void rows before its review, and again under the outbox's lock. If they differ, it reviews again. That costs a payment one more query.

The test is `a_row_that_another_process_makes_void_is_paid_once`, in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs).
