# Z3106 and Z3206: A long history slows the Rust wallet

> 2027-01-10, `806db036`. Rank 3. **Open.**

**Found by** models, as testers.

**How it showed.** `lantern pay --id` took 0.02 s of processor time in a new wallet, and 0.56 s after 300,000 payments (Z3106). With 202,000 past transfers and a healthy indexer, the first payment after a restore gave up after 15 s, and said to run it again (Z3206).

**Cause.** Neither was profiled. By reading, some of the outbox's queries have no index, and a restore must fetch the whole history within one call's timeout.

**Mended in part.** A review no longer reads the rows that its own folder signed: the outbox notes how far it has no gap, and has indexes of the rows from elsewhere and of those with no receipt. The gain was not timed.

**What is left.** A link, and the command's check for a retyped id, still read every row. An index of contents would mend that, but would dirty a page for each row of a payout. A restored folder still reads all that was signed elsewhere, and Z3206 is as it was.
[A keyring](../decisions/the-keyring.md#cost-and-history) has none of these.

**Test.** `a_review_reads_little_of_a_long_history_and_still_finds_each_gap`, for what is mended. There is none for the rest.
