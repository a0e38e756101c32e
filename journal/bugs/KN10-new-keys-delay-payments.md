# KN10: While 33 keys changed at full size, p99 was 21 s

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

It has not been traced. A closing committee voids every batch at once, so a grace may help. About 9 s of a newcomer's wait was [Z5404](Z5404-the-grace-follows-the-catching-up.md).

No fix has been tried, and no test shows it.
