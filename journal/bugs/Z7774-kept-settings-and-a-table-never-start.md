# Z7774: A shop with a table that keeps its settings never starts

> 2027-01-10, `889ce4f8`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** After founding again, the service said to run `send-log`, which said to start the service.

**The cause.** Only `init` began a log for a service with no books.

**The fix.** `lantern merchant send-log` begins it, if the settings are from before the founding, and there are no books, no rows and no log on this machine. The service does not do so itself, since it cannot tell that from a lost table.

**What it cost.** One command, which the error names.

**Its test** is `a_shop_with_a_table_may_keep_its_settings`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs), which `scripts/test-postgres` runs.
