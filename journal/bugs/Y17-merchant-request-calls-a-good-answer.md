# Y17: `Merchant.request` calls a good answer "unanswered"

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `request` called a statement, the metrics and a query with a space "unanswered".

**Cause.** Every answer was read as JSON, and the path was not escaped.

**Fix.** CSV and plain text are returned as text, and the path is escaped.

**Cost.** Nothing.

**Test.** The one marked Y17 in `sdk/python/tests/test_merchant.py`.
