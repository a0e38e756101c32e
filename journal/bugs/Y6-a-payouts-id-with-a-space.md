# Y6: a payout's id with a space or a CR at its end paid everybody again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `wages-03` and a CR paid the whole file again. So did `MÄRZ` after `März`.

**Cause.** Ids were compared only for the case of ASCII letters.

**Fix.** They are compared with no white space, in one case and one Unicode form, again under the lock that signs. A new id that is empty, or has white space at an end, is refused. One that has begun still resumes.

**Cost.** Two scans of the payouts' keys for each new payout.

**Test.** `an_id_that_is_retyped_pays_nobody_again_even_after_a_restore`, in `crates/cli/tests/payouts.rs`.
