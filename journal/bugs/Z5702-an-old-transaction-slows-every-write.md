# Z5702: Whatever keeps PostgreSQL from cleaning old rows slows each of a shop's writes

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

Beside a forgotten prepared transaction, a deposit link read 483 pages, and not 37. It is the kind of Z3112, which was mended only for a dump. Appending rows, where the books now update them, would end it.

No fix has been tried, and no test shows it.
