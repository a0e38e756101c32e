# Z1071: a link that was paid under an id was paid again without the link

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** After `pay LINK --id bill`, a payout's row, `--reference` or a draft paid the same order. The shop had 14.00 for 7.00.

**Cause.** Only a row's key said that it was a link's, and an id took that place.

**Fix.** The outbox lists the orders whose links it has paid, apart from its rows. An id that is taken for such an order goes in the same list, so the row keeps its own.

**Cost.** One more row is written with a link's transfer, in the same transaction, and each new key takes one more indexed lookup. `619b9194` did not record such a link, so the upgrade to outbox 9 lists every named row that was at a till. That takes in deposit links that expired, whose repeats then need the user's word.

**Test.** `a_link_that_was_paid_under_an_id_is_still_known_as_a_link`, in `crates/client/tests/sdk/once.rs`, and `an_outbox_of_version_8_learns_the_links_that_were_paid_under_ids` beside it.

**In TypeScript.** Every payment with a reference is an order there, whether or not it has a link, so by reading it has no such bug.
