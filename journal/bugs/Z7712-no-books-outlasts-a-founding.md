# Z7712: `books = []` outlasts a second founding

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, by reading, while it looked for twins of [Z7642](Z7642-old-settings-stop-a-shop.md).

**How it showed.** A shop that had begun on the second network, and kept its settings on the third, would have taken every old key.

**The cause.** The word that it had no books named no network.

**The fix.** It counts only in settings that `init` wrote for this network. Otherwise it is a doubt.

**What it cost.** Nothing.

**Its test** is `a_shop_may_keep_its_settings_but_not_their_opening_or_their_word`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
