# Z2124: With little spare processor time, one client that fetches a large payout's receipts stops its gateway's lookups and feeds

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** It fetches 32 at a time, on two cores. Another gateway still serves.

**The cause.** That of [Z2123](Z2123-with-little-spare-processor-time-lantern-finish-on.md). And a feed's pages were checked in one queue with those receipts.

**The fix.** The same. A page that was asked for now has a queue of its own, and a certificate that many receipts share is checked once.

**Tests.** Z2123's, and `only_a_page_that_was_asked_for_goes_apart_from_receipts`. The script, which `806db036` has in `check/open-bugs/wallets`, showed the bug there, and did not with the fix. Each ran once.
