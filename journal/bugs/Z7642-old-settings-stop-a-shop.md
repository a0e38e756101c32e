# Z7642: After founding again, a shop's old settings falsify its statement, and stop its payouts

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A shop kept `merchant.toml`, as the guide let it. Its statement closed at 98.00 beside a balance of 588.00, and payouts stayed `unsigned`.

**The cause.** The `opening_…` lines named no network, and new books took them. This is [the one cause](../decisions/asking-the-past.md).

**The fix.** On a network that was founded again, `init` writes `opening_network`. With settings that lack that id, books open at the genesis's balance, with nothing sent (`opening::on_network`). Only what the operator adds to `opening_balance` afterwards counts as a search that was given up.
To refuse such settings would have made each shop copy its keys and limits to a new file, during a disaster.

**What it cost.** Such a shop needs `state/` in its network folder, and says so. 0.3.0 refuses settings with the new line, which no other network gets.

**Its test** is `a_shop_may_keep_its_settings_but_not_their_opening_or_their_word`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
