# Y16: Python's results cannot leave a worker process

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A worker process paid, and its caller got `TypeError: cannot pickle`.

**Cause.** The result classes had no way to be copied.

**Fix.** All can be pickled, receipts too. A pickle can run any code, so whoever loads one trusts its maker already.

**Cost.** A receipt from a pickle is not verified again.

**Test.** `test_results_can_be_pickled`, in `sdk/python/tests/test_wallet.py`.
