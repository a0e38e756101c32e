# Z3106 and Z3206: A long history slows the Rust wallet

> 2027-01-10, `806db036`. Rank 3. **Open.**

**Found by** models, as testers.

**How it showed.** `lantern pay --id` took 0.02 s of processor time in a new wallet, and 0.56 s after 300,000 payments (Z3106). With 202,000 past transfers and a healthy indexer, the first payment after a restore gave up after 15 s, and said to run it again (Z3206).

**Cause.** Neither was profiled. By reading, some of the outbox's queries have no index, and a restore must fetch the whole history within one call's timeout.

**Test.** There is none yet.
