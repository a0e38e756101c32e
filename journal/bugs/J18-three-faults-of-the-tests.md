# J18: A shared cache, a wrong count, and a test that could miss its bug

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

1. Two runs of the lab that began on the same empty `--cache` corrupted it.
2. The lab could fail a right indexer, [if a transfer settled just as its rows were counted](../replaced-tests.md#the-indexers-rows-are-read-with-the-final-ledgers).
3. The test of a stranger's buffer in the kernel [passed one time in six with its bug](../incidents/attacking-the-last-changes.md).

## The cause

1. Each run wrote every blob in place, so one emptied a file that the other was reading.
2. It asked validators for their count, read the rows later, and wanted the two equal.
3. It waited for the kernel to grow the buffer, and the kernel does not always do so.

## The fix

1. A run locks the cache's folder while it looks there or writes there.
2. It asks validators again afterwards, and the rows must lie between the two counts. On a network at rest that is the old rule.
3. A second test asks the kernel for the size of the validator's own socket. The older test stays. Where a system forbids that question, as some containers do, the new one says so and passes.

## What it cost

A second more for each trial of an indexer. A run waits while another fills its cache.

## Tests

Each failed with its fix taken out. The second tests only the rule: no test makes a real transfer settle at that moment.

1. `runs_that_share_a_cache_never_write_a_blob_that_one_of_them_may_be_reading`, in `lab/src/wallets.rs`.
2. `a_transfer_that_settles_while_the_rows_are_read_may_be_among_them`, in `lab/src/history.rs`.
3. `a_strangers_buffer_in_the_kernel_has_a_fixed_size`, in `cli/tests/validator/strangers.rs`.

## The independent attack

By reading only. The cache is written only under its lock, and only when it has no index, so never after a run has begun to read it. The count of rows has [its verdict](../replaced-tests.md#the-indexers-rows-lie-between-two-counts).
