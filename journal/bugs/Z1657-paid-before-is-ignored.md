# Z1657: `pay --reference` advised `--paid-before`, and ignored it

> 2027-01-09, `1471fa41`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** After a restore, a repeat with no id got the same error with that option.

**Cause.** The option stores a key, and this payment has none.

**Fix.** The command prints the receipt that matches, and says that nothing new was paid.

**Cost.** Nothing is stored, so each repeat needs the option.

**Test.** `a_reference_with_no_id_is_taken_as_paid_on_its_users_word`, in `crates/cli/tests/payouts.rs`.
