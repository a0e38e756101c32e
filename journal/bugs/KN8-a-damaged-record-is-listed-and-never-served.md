# KN8: A damaged record from before a private snapshot may be listed and never served

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

It is only suspected: see [Besieging checkpoints](../runs/besieging-checkpoints.md). A failed read should start a recovery.

No fix has been tried, and no test shows it.
