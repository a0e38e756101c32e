# Z1659: after the upgrade, an HSM's long payout could not be resumed

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** Each rerun of a payout of 4,097 rows said to repeat it with its id.

**Cause.** The review sent the pending rows, and they were sealed only later, at signing.

**Fix.** Rows that are asked for again are sealed before any review. Signing no longer knows of them.

**Cost.** Nothing.

**Test.** `a_list_that_an_earlier_release_left_part_way_is_resumed`, in `crates/client/tests/sdk/signers.rs`.
