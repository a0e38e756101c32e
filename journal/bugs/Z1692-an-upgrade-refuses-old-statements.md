# Z1692: Books that lack a payment give no statement after the upgrade

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** `619b9194` gave a period that had ended before the missing payment was made. After the upgrade, every period gets `catching_up`. By the code, that lasts until the payment is found or given up, and spares `dated=recorded`.

**Cause.** The fix of H7 gives only periods that ended before the books were last whole. Older books did not keep that time.

**Why no fix is possible.** Those books keep the time of their last comparison, and of the one that found the loss, but of none that found them whole. Take a service that got no quorum's answer from before the period's end until it found the loss.
Its books are the same whether the hidden payment was made before that end or after it. To give the period in the second case is to give it in the first, which is H7.
The time of the oldest record was rejected as a floor, since the missing payment may be the shop's first. `dated=recorded` is still given.

**Test.** [`z1692_upgrade_refuses_old_statements.py`](../../check/open-bugs/services/z1692_upgrade_refuses_old_statements.py) shows it. It needs a build of `619b9194`, so it is played by hand.
In CI, `older_books_that_lack_a_payment_give_the_periods_before_it`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs), takes that time out of its books, and is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only a service that had no quorum's answer after the period, and does not show that other books hold no evidence, such as an invoice that expired since.
