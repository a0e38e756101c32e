# Z1431: an id that another copy had paid was called not paid

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A restored copy ran `thaw --lost-device`, and paid an id that was pending in the first folder. There, Python's `pay` and `cancel` raised `NotPaid`.

**Cause.** Both looked for the id elsewhere only if its transfer was beaten, and not if it was void.

**Fix.** They look in either case.

**Cost.** With no indexer the answer may be `unsure`, where it was `void`.

**Test.** `an_id_is_not_called_void_if_another_copy_has_paid_it_in_the_new_lane`, in `crates/client/tests/sdk/once.rs`.
