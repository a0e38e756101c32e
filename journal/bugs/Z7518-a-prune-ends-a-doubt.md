# Z7518: After `lantern prune`, a shared row is called paid

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7140](Z7140-two-lists-meet-in-one-slot.md).

**How it showed.** To pay a shared row was rightly `unsure`. After a prune, the same call returned the receipt that another copy held for another id.

**The cause.** `confirm` gave the doubt only while the outbox had the row's receipt. With none, it fetched one, and returned that.

**The fix.** The doubt comes first, whatever receipt is here. A row whose receipt nobody had shown had the same fault, so the doubt is asked for again after a fetch.

**The cost** is one more transaction for each fetched receipt. It was not timed.

**The test** is `a_shared_row_stays_in_doubt_without_its_receipt`, in `client/tests/sdk/markers.rs`.
