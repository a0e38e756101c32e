# Z7711: After founding again, a shop forgets whose each deposit reference is

> 2027-01-10, `7632d766`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the operator's tools, beside [Z7643](Z7643-an-early-deposit-is-lost.md).

**How it showed.** Deposits were `unmatched` until each link was asked for again. By reading, a shop with no key and new settings would then have given other references.

**The cause.** New books began with no links.

**The fix.** At its first start with each former database, the service opens those links that it lacks, with their references and their metadata. Their sums begin at zero.

**What it cost.** That start makes one write for each 1,000 links, which was not timed.

**Its test** is `a_deposit_from_before_the_new_shop_is_its_customers`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
