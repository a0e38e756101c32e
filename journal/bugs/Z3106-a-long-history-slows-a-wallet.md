# Z3106 and Z3206: A long history slows the Rust wallet

> 2027-01-10, `41f348d6`. Rank 3. **Fixed.**

**Found by** models, as testers.

**How it showed.** `lantern pay --id` took 0.02 s of processor time in a new wallet, and 0.56 s after 300,000 payments (Z3106). With 202,000 past transfers and a healthy indexer, the first payment after a restore gave up after 15 s, and said to run it again (Z3206).

**Cause.** Some of the outbox's queries had no index, and a restore had to fetch the whole history within one call's timeout. When an indexer's turn ended early, the wallet also read that history again from its start, with its second cursor.

**Fix.**

- The outbox notes how far it has no gap, so a review does not read the rows that its own folder signed.
- Rows are found by their contents, and those from elsewhere by their stamps. A plain index would dirty a page for each row of a payout. So [the first search](../../crates/client/src/wallet/outbox/contents.rs) that finds over 4,096 rows waiting indexes them all.
- A page that brings over 16 new transfers, with more to follow, starts the timeout again. An indexer that drips gets no more time. The wallet shows how far it is, and reads the account anew before it signs.

**Measured** with the command, after 200,000 payments, three times each and alternately, at a load of over 140 on 32 cores. The old build is a release, and the new one a debug build. Times are of the processor, in seconds.

| | Before | After |
|---|---|---|
| Paying a link | 0.39 to 0.46 | 0.04 to 0.05 |
| Paying an id | 0.08 | 0.04 to 0.05, and 0.31 for the first, which indexes |
| Paying an id in a restored folder | 0.63 to 0.75 | 0.18 to 0.24 |
| The first payment after a restore, once, by the clock | Gave up after 15 s | Paid after 21 s |

**What is left.** In those runs, SQLite still looked for beaten rows among all from elsewhere. The test found that, and the queries now name their index. That gain was not timed.
A list of over 16 payments still reads every row from elsewhere, once for each review. So does a payment with the recipient and amount of very many earlier ones.

**Tests.** `a_review_reads_little_of_a_long_history_and_still_finds_each_gap`, `a_search_reads_little_of_a_long_history_and_finds_old_late_and_new_rows` and `a_long_history_gives_the_call_its_time_again`.
