# Z7380: A gateway spends half of its link threads on checking votes

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, that profiled 0.3.0 at full size. The verifier took 32% of a core on those threads.

**Cause.** Each vote, and each answer to a read, is checked as it comes. The verifier's equation doubles 260 times however few its signatures, so one cost 31 µs, against 2 in a certificate.

**Fix.** Each key of the committee has [a table](../decisions/what-a-signature-costs.md#lone-signatures), and one costs 7 µs. Validators' checks of their peers' statements gain as much.

**Test.** `a_lone_vote_is_checked_by_a_table_and_a_lone_transfer_is_not`. The fuzz target `signatures` holds tables to two libraries' verdicts.

**Cost.** 1.8 MiB in a process that hears 100 validators, and 18 KiB for each new key.
