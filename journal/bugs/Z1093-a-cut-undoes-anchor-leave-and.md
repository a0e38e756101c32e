# Z1093: A cut undoes `anchor leave`, and the validator exits at every start

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

**New; 619b9194 recovers and votes.** Breaks R1 and R2.
A validator leaves its anchor, recovers and votes. Before the next checkpoint, one bit goes bad in a record from before it left. Each start says "this store is enrolled in an anchor, but the key file is from before that", which is false. It needs an operator. The message names `leave --lost`, which was not tried.

Cause: the cut keeps `Record::Anchor` and sets `Record::Unanchored` aside, and `restore::load` then returns `OldKeyFile`.
Script: `z1093_cut_undoes_anchor_leave.py`.

One fix was tried: a file marked the cut, so that an enrolment before it no longer refused the key file. Its test did not end in 80 s, so it was left out. [Its script](../../check/open-bugs/validators/z1093_cut_undoes_anchor_leave.py) shows it.
