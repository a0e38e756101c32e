# Z7647: `[former]` takes another account's books

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** An operator mixed up two shops' files, and an old key was paid again.

**The cause.** Today's books are checked for their account and their network, and former ones only for their network.

**The fix.** The service refuses them, and names their account.

**What it cost.** Nothing.

**Its test** is `a_shop_needs_its_own_books_of_every_former_network`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
