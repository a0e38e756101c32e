# Z3102: One person's searches stop a shop's sales

> 2027-01-09, `806db036`. Rank 2. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** With two million invoices, on two cores, ten searches that were each given up after 0.2 s made `/ready` fail, and a wallet refuse to pay.

**The cause.** A search for words reads the whole table, and searches could take all six connections. The database goes on with a query whose caller has gone.

**The fix.** Such searches share two of the six. Each keeps its turn until its query ends, and one that is given up while it waits never starts.

**Cost.** A third search waits. One that has begun is still not interrupted. Other slow reads, such as the balances of a statement, have no such limit.

**Test.** `a_lookup_does_not_wait_behind_a_crowd_of_searches`, in [`large_books.rs`](../../crates/merchant/tests/service/large_books.rs).
