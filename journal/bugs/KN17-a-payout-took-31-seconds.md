# KN17: On an overloaded machine, a payout file took 30.9 s

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

It was seen once, by the outside check, and has not been traced.

No fix has been tried, and no test shows it.
