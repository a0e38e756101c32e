# Z1091: Naming a healthy vault on a full log stops votes, after `/ready` has said `voting`

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

**New; 619b9194 does not have it. The CHANGELOG admits part:** "may not vote until it has copied that, so go one at a time". Breaks B7 and N122.
Two validators get a vault, one at a time, and each is `voting` before the next. The vault never refuses, and is three times as fast as the log grows. About 12 s later both are `full`, for 40 s. Payments stop for 15 s, until the voting reserve opens. This release makes every operator choose, so many may do this together.

Cause: `Progress::pass` releases nothing until the copier passes the *current* checkpoint, so the whole log counts as needed until all is copied. By arithmetic, not measured: a default budget is pruned to 224/256 and stops votes at 225/256, so the vault would have to be about 200 times as fast as the log. A lost bookmark should do the same (not run).
Script: `z1091_naming_a_vault_stops_votes.py`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1091_naming_a_vault_stops_votes.py) shows it. CI does not play that.
