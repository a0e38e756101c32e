# Z7771: Former books that had a loss pass as whole

> 2027-01-10, `889ce4f8`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** A machine was lost, new books learnt the past from the ledger, and the network was founded again. A repeated withdrawal with its own `reference` was paid twice, and a cancelled one was paid.

**The cause.** Today's books also ask call-offs and `discovered` look-alikes. Former ones were [asked](../decisions/asking-the-past.md) only for ids.

**The fix.** A key is refused if the former books have its call-off, which is exact. A `discovered` payout that names no key is a doubt, which the operator's word ends. After a certain loss in the former books, an unknown id is `may_be_forgotten`, as it was there: that part has no test.

To refuse each request that looks like such a payout was rejected on paper. Nobody can `resolve` in former books, so a payment to a lasting reference would be refused for ever.

**What it cost.** A shop whose account ever paid by hand needs `checked`, once. After that word, a look-alike is paid. Each withdrawal looks up two ids in former books, in one query, which was not timed.

**Its test** is `former_books_that_had_a_loss_pay_no_old_key_again`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
