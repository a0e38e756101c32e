# Z1042: new settings over a restored database hid the outage's deposits

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After a lost machine, the operator ran `init` and restored the database. A deposit of 250.00 from the outage was never recorded, a paid invoice expired, and nothing was called missing.

**Cause.** `init` put all that was ever credited in `opening_balance`, which the books took for a search that was given up. It also set `opened_at`, so indexers were asked only from then.

**Fix.** `init` writes its figure a second time, as `opening_at_init`. Books note their own opening when they first meet that figure, and take only what is added to it (`books/opening.rs`). `opened_at` is set only with `--first-service`.

Allowing a rise of at most `missing` would not do: a backup from before a search was given up has nothing missing yet.

**Cost.** A new shop with an indexer now sees all earlier payments to its account as `payment.unmatched`, and not only recent ones. Settings that an older `init` wrote lack the figure, and are taken as before. If nothing is left of a service that never sent, and there is no indexer, its old payments are in the opening balance.

**Test.** `older_books_keep_their_opening_under_new_settings_and_a_search_can_still_be_given_up`, in `crates/cli/tests/merchant/losses.rs`.
