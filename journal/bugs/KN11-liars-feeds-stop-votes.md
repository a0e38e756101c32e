# KN11: Liars' feeds can fill a log between two checkpoints, with no withholder

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

That stopped votes for 46 s of 420. A stranger's free first certificates may do it too: see [Small proofs](../decisions/small-proofs.md). A cap on what each may add between two checkpoints would bound it.

No fix has been tried, and no test shows it.
