# Z7645: After founding again, a keyring spends a deposit that its hook refused

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A keyring was restored from its phrase, or was not opened between two foundings. `held()` was empty, and it paid out the refused money.

**The cause.** Opening balances counted as screened, whether or not an old inbox said what was in them. This is [the one cause](../decisions/asking-the-past.md).

**The fix.** They now count only if the inbox of the last network was carried over, lacked no deposit that it knew of, and knew its own past. Otherwise a keyring that screens is `unsure` of a payment that needs one, until its owner creates `openings-passed-ID`. That is not the word about ids, and `not_paid_before` does not give it. New deposits can be spent meanwhile.
An old inbox may be put in the folder late. With none of the last network, the holds of the newest are carried. All its other unscreened deposits are held too, since it may be a test network's, whose money must not enter the stream by itself.
A deposit on which the hook had only failed is now put to it again. That has no test.

**What it cost.** Such a keyring needs one more word, and looks for that file at each payment.

**Its test** is `a_keyring_with_no_inbox_of_the_last_network_spends_no_opening_balance`, in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
