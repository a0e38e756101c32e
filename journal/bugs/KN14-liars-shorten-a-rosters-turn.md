# KN14: Liars can shorten the turn in which a quorum must sign a roster to seconds

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

`docs/security.md` calls it a limit, and links no proof.

No fix has been tried, and no test shows it.
