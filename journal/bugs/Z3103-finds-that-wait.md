# Z3103 and others: Finds in 0.2.0 that nobody has worked on yet

> 2027-01-10, `806db036`. Rank 2. **Open.**

Models found these, as testers and as readers. None has a test in CI. Each gets a page of its own with its fix.

| Id | What happens | How it is known | A likely cure |
|---|---|---|---|
| Z3307 | Wallets choose a near gateway, so two devices in two regions can split the votes ([W27](W27-two-devices-split-the-votes.md)) | Only read in the code | One order of gateways, unless the key has one device. Its cost is unmeasured |
| Z3108 | With its books 30 ms away, a shop takes 0.6 s to open an invoice, and 6 s for a withdrawal | One run at each distance | Fewer statements in turn, under the one lock for writes |
| Z3112 | While a backup holds a snapshot of PostgreSQL, each write slows the next: from 208 invoices a second to 85, after 12,000 | Measured | Update no row in every write |
| Z3202 | Payouts below the reserve are 17 to 47 times slower | Measured, with 2,000 rows | Read the recipients together |
| Z3207 | Deposit links are 8 to 12 times slower than invoices, and 32 callers get little more than one | Measured | Not traced |

A twin of a fixed bug was seen, and left:

- ClickHouse's password may go over plain HTTP.
