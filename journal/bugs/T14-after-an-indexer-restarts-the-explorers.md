# T14: After an indexer restarts, the explorer's list seems to have ended

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Page an account to 175 rows in the explorer. Restart the indexer. Press **Show more**
- **Expected.** The next rows
- **Got.** Seven presses add nothing, and say nothing, so the list seems to have ended

Nobody has tried to fix it yet. The project has no test of it yet.
