# Z7643: After founding again, a deposit from before `init` is lost in silence

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A customer paid their lasting reference, validators pruned it, and the shop then ran `init`. Nothing recorded the deposit, or called it missing.

**The cause.** `init` takes an account that has sent nothing for a new one, and all its credits for the opening balance. After founding again no account has sent anything.

**The fix.** On such a network `init` takes the genesis's balance, unless it is given `--first-service` or `--opening-balance`. The rest is then found, or is called missing. See also [Z7711](Z7711-deposit-links-are-forgotten.md).

**What it cost.** A shop that is really new there learns its account's whole past, unless it gives `--first-service`.

**Its test** is `a_deposit_from_before_the_new_shop_is_its_customers`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs). It checks the opening balance, and prunes nothing.
