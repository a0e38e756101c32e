# Z7821: After founding again, holders pay an order that their own folders had signed

> 2027-01-10, `a5129076`. Rank 3. **Fixed.**

**Found by** a model, as a tester, who read that day's fixes to holders and vaults.

**How it showed.** The first new order makes each holder create the file that [Z7742](Z7742-holders-pay-an-old-order-again.md) asks for. From then on, the same folders signed an old order with no question, and it was paid twice. So did `lantern sign`. The guide says that it is `unsure`, so the rank may be 1.

**The cause.** A draft's row has no key. On one network, a folder's own such row is another payment, and `former.rs` used that rule across a founding too.

**The fix.** In an old outbox, a row with no key may be any payment with no key that has its recipient, amount and reference. Any threshold has a holder who signed the old order, unless folders were replaced or restored.

**The cost.** An order that the founding undid needs `--not-paid-before`. `holder sign` lacked that, though the error names it, and now has it. Without it such an order could never be paid.

**Not changed.** A payment with an id does not match an old draft's row. TypeScript was not read.

**The test** is the end of `no_order_is_paid_again_after_a_new_founding_without_a_holders_word`, in `cli/tests/signing/holders.rs`.
