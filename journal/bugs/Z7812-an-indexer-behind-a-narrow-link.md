# Z7812: An indexer behind a narrow link never gets one transfer

> 2027-01-10, `19b84eac`. Rank 2. **Open.**

**Found by** a model, as a tester of the fixes. It is older than 0.4.0's changes to the budget.

**How it shows.** An indexer starts 60,000 transfers behind. After 70 s it holds none, at 2 Mbit/s with a round trip of 100 ms, and at 5 Mbit/s with 600 ms. It says truly that it is incomplete. At 10 Mbit/s it catches up in 7 to 12 s.

**Cause, as read.** It asks each validator for 16,000 transfers at once, and drops the connection after a fixed 10 s. The size never shrinks.

No fix has been tried, and no test in CI shows it.
