# Z765: Among `3f + 3`, liars and a lost disk hide a copy from an enrolment

> 2027-01-08, `31cf71dc`. **Open.**

This is the third of [Z761's limits](Z761-a-copy-that-joined-first.md#the-limits), which has the schedule. It does not arise among 4, 7 or 100 validators.

It is forced only by the promise that a validator with no anchor recovers with `2f + 1` peers. To tell `n − f − 1` closed it in the model, and `f` dark peers still allow that.
So it is a choice of availability over safety, and not a proved limit.

## Tests

`among_3f_plus_3_no_lost_disk_beside_f_liars_hides_a_copy` in the model, which is expected to fail.
