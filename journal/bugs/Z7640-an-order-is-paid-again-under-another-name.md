# Z7640: After founding again, an order is paid again under another name

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A whole folder had paid an order with `--id`, in a payout, offline, or with 0.3.0. After founding again it paid that order's link, with exit 0. So too the other way round.

**The cause.** Today's outbox is searched by key and by contents. The old one was searched only by key. This is [the one cause](../decisions/asking-the-past.md).

**The fix.** `former.rs` finds old rows by contents too, and brings each to `Asked::likeness`, as for today's. Wallets, keyrings and `lantern sign` all call it. `lantern sign` had not looked in the old outbox at all.
The tester proposed to refuse any row with the same contents. That would stop each new id that pays a standing reference the same amount.

**What it cost.** An old outbox gets an index at the first payment, and each payment with a reference makes one more query there. Neither was timed. Other networks do no more work.

**Its test** is `no_order_is_paid_again_under_another_name`, in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
