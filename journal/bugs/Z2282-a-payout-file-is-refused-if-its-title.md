# Z2282: A payout file is refused if its title seems to name other money, as "Balances in March" does

> 2027-01-09, `ca34c403`. Rank 3. **Open.**

A model found it, as a tester of real processes.

**How it showed.** It was seen once. Nothing is paid, and the message says to delete the line.

**The cause.** The fix of Z2021 brought it: `table/src/title.rs` judges single words.

That fix stays, since to pay in the wrong unit was worse. It has no test.
