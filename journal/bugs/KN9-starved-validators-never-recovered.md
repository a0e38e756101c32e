# KN9: With a fourteenth of a core for each validator, a network never recovered

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

It was seen once, and has not been traced.

No fix has been tried, and no test shows it.
