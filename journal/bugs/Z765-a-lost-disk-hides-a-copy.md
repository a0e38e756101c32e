# Z765: Among `3f + 3`, liars and a lost disk hide a copy from an enrolment

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

This is the third of [Z761's limits](Z761-a-copy-that-joined-first.md#the-limits), which has the schedule. It does not arise among 4, 7 or 100 validators.

A model found it at `31cf71dc`. A key that had never had an anchor left its tenure with only `2f + 1` peers. Among `3f + 3`, a peer's recovery may share only liars with those.

## The fix

That exception is deleted, so every recovery tells `n − f − 1`. The price: among `3f + 3`, a recovery or a doubt needs one more peer with a whole log. A payment needs that peer anyway.

## Tests

`among_3f_plus_3_no_lost_disk_beside_f_liars_hides_a_copy` in the model, which had been expected to fail. The flaw `FewAnswers` brings the bug back.
In `traps/doubts.rs`, `reports_from_2f_plus_1_voters_restore_a_vote_and_a_read` now demands the wait among six and nine.
