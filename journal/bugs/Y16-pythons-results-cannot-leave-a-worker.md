# Y16: Python's results cannot leave a worker process

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Pay in a `ProcessPoolExecutor` with `spawn`, which the SDK's own message advises. Return `receipt.transfer`.
- **Expected.** The caller gets the transfer.
- **Got.** The payment is made, and the caller gets `TypeError: cannot pickle 'lantern_pay.Transfer' object`. `Receipt`, `Balance` and `Sent` fail alike, and so does `copy.deepcopy`. The guide does not say so.
- **Cause.** `crates/python/src/values.rs:10` and `:42` define no way to copy them. For `Receipt` that is on purpose.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/inputs/y16_python_results_do_not_pickle.py) shows it.
