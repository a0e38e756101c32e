# Z1056: After `--accept-loss`, a shop's books exceed the ledger, and `/health` says ok

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The ledger has given up a payment of 500.00, whose receipt the service holds. For over a minute the service compares 510.00 in its books with a quorum's 10.00, and `/health` stays ok. It does not deliver the receipt.
The runbook has operators ask shops to deliver, but nothing tells a shop that it must, or which receipts. Meanwhile the payer can spend that slot again.
In one exploratory run a payout was given up too. The next payout then stayed `unsigned` for the 40 s watched, with no `problem`, and the state `signing`.

**Promise.** D68 (`/health` is 200 only if the books lately agreed with a quorum), D117.

**Cause.** Reconciling looks only for a shortfall (crates/merchant/src/reconcile.rs, `is_brought`: `at_least <= 0`).

Control: delivered by hand, the two agree.

**The tester's idea for a fix.** If a read shows less than the books, in credits or in sequence, deliver the held receipts, and fail `/health` until they agree.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1056_shop_after_accepted_loss.py) shows it. CI does not play that.
