# Z1925: A new `init` forgot a search that was given up

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it showed.** The operator had added a missing sum to `opening_balance`. After a second `lantern merchant init`, it was missing again.

**Cause.** The books told one `init` from another by the figure that it wrote. With the same figure, the new settings passed for the old ones with that sum taken out.

**Fix.** `init` writes `init_at` too, and the books go by both.

**Cost.** One more line in the settings.

**Test.** The end of `older_books_keep_their_opening_under_new_settings_and_a_search_can_still_be_given_up`, in [`losses.rs`](../../crates/cli/tests/merchant/losses.rs).
