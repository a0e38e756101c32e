# Z1829: Python and the merchant service refused the folder that `lantern join` makes

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** Both said that it "lists 0 validators".

**Cause.** They read it as a validator does.

**Fix.** They, and the guide's Rust example, read only the genesis, the gateways and the indexers.

**Cost.** Nothing.

**Test.** `test_a_folder_that_lists_no_validator_serves`, in `sdk/python/tests/test_wallet.py`.
