# KN2: If two standbys start at once, a true `trust` can undo a takeover

> 2027-01-10, `6b8a55a2`. Rank 1. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

Two standbys start at once. A true `trust` then undoes the takeover once in 65,000 times, which can spend twice beside `f` liars. `docs/security.md` called that a limit, and linked no proof. [Building lineups](../decisions/building-lineups.md) has the jump that it comes from.

A life of more than 64 bits would make the odds negligible. That changes formats, so it should go with another such change.

No fix has been tried, and no test shows it.
