# Z1064: Two anchored doubters with `trust_disk` wait for each other beside a dark validator

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

**New: on 619b9194 they resume by themselves.** Both rows are emptied, with one validator down. No payment in 90 s. `lantern trust` for both, the same word, ends it at once.
Promise: operating.md says that with `trust_disk` it "needs nobody"; D105. A15's journal partly admits this cost, but no guide says that the command works where the setting does not.
Cause: with the setting they answer as `Doubting`, so neither counts the other's denial, and `may_fence_in_doubt` never holds.
Script: `z1064_two_trusted_disks_wait.py`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1064_two_trusted_disks_wait.py) shows it. CI does not play that.
