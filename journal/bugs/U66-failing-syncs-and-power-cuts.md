# U66: No test failed a sync, or cut a shop's power

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. Only an act of the outside check that CI does not play made a sync fail, and only at a validator.

## The cause

The tests' library of faults could not do it.

## The fix

Syncs now fail with `EIO` under real processes. No bug was found.

| Where | What must hold |
|---|---|
| A validator | It gives no vote, ends, and says why. After a restart it keeps its earlier lock, and votes again. |
| A wallet | Syncs fail from the first on, then from the second, and so on. Each time a repeat pays exactly once. With no good sync, no transfer leaves. |
| A shop's books, in SQLite | A payout gets a server error. After a kill, that and an earlier one are each paid once, and an invoice that was paid meanwhile is `paid`. |

## What is left

What was not synced stays in the kernel's cache here, where a real disk may lose it. No test cuts the power under the TypeScript wallet, or hangs a shop's disk.

[`power_cuts.rs`](../../crates/merchant/tests/power_cuts.rs) now cuts it under a shop with SQLite and a log in files. The books alone, and the log alone, must each keep a sale, two cancellations and a transfer that a gateway holds. It found no bug. It cuts only after those, and not in the middle of a write.

## What it cost

About 10 s of tests.

## Tests

`crates/cli/tests/failing_syncs.rs`, and `a_sync_that_fails_gives_no_vote_and_loses_no_earlier_one`. All three fail if the failed syncs are reported as good.
