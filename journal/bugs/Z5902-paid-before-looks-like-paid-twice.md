# Z5902: A second device says a plain "Paid" for a request that the first has paid

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the pages.

**How it showed.** There was one debit, but it looked like two.

**Cause.** `pay` returns the earlier receipt, and the page did not ask who had made it.

**Fix.** The receipt says "This was paid before", unless this press made the transfer. Two devices that sign the same bytes at one moment cannot tell, and both still say "Paid".

**Cost.** None.

**Test.** "says that another device has just paid a request", in `browser-slips.test.ts`.
