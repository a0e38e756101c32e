# KN13: An outage of a vault that over `f` validators share stops payments once they are full

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

A validator prunes nothing that it has not copied. A tester later saw payments resume within 8 s of such a vault's return.

No fix has been tried, and no test shows it.
