# Z3: A liar could keep an archive behind for ten minutes, and payments with it

> 2027-01-02, `034d0d2`. **Fixed.**

## How it showed

In the simulator, an archive came back after its peers had pruned what it lacked. One of four validators sent pages of its log without end. After 30 s the archive was still behind, so it could not vote on the accounts that had paid meanwhile.
If the liar withheld its votes too, those payments had no quorum until the ten minutes were over.

## The cause

The fix for [K3](K3-every-indexer-is-down.md) made an archive wait for any peer that might have its receipts, since its log took none from before its checkpoint. The one honest peer that has them may be slow, and a liar can look just the same.

## The fix

It waits 15 s at most. Then it installs the checkpoint, votes, and [goes on fetching](../../crates/validator-rules/src/checkpoint/backfill.rs).

- As it installs, it logs [which slots it has no receipt for](../../crates/validator-rules/src/replica/missing.rs). Each checkpoint logs that list again, or points to it, so a kill loses nothing.
- An exported entry is logged only if it strikes a slot off that list. [Indexers](Z21-late-receipts-not-listed.md) and clients can read it, but peers are not asked to follow it, and the ledger does not depend on it.
- The search ends when the list is empty, or when every peer has sent what it has. It [waits for a peer that is down](Z160-an-archive-stops-looking.md).

## What it cost

**The store became version 4,** for two new kinds of record. While it searches, the archive holds the list in memory, and each copy in its log takes 48 bytes for each account that is on it. For 15 million accounts that is 720 MB, by arithmetic: nothing was run at that size.
One that would have had everything after more than 15 s now reloads its ledger, and reports a gap to its readers, though the receipts then follow.

## Tests

In `sim/tests/installing.rs`, `a_liar_that_drips_its_log_to_an_archive_stops_no_payment` was expected to fail, and passes with the same body.
`an_archive_gets_each_receipt_once…` has four and ten validators, of which all but one drip, and that one is down at first. The archive signs checkpoints, is killed and misses more, and ends with each receipt once.
`an_archive_fetches_its_receipts_after_it_has_installed…`, in `validator/indexing.rs`, has real processes. Both fail if the list is not kept.
With every validator an archive, 1,000 simulated worlds broke no promise. The slowest took 29 s to come right, where 30 s is the limit.

## The independent attack

An independent model found that late receipts did not reach indexers, which is [Z21](Z21-late-receipts-not-listed.md).
In the simulator, the archive was killed in each of the 40 ms around its install, and then restarted, rebooted or recovered on that disk. All 120 runs ended with each receipt once.
`an_archive_that_is_killed_as_it_installs…` keeps the case in which the list is logged and nothing is installed.
Real stores of `8fbde3f` and `8379158` upgraded in place, one validator at a time, and kept their receipts.
By reading only: a subscriber that passes the install is told of a loss whether or not receipts follow, so a late one can hide no gap.
