# Z191: A validator cannot go back one release with its store

> 2027-01-02, `cee337b`. **Open.**

## How it showed

D77 promises that an operator can go back one release. A build of `8fbde3f` refuses a store that this build has opened. The list of promises marks that as W23.

## The cause

The fixes of [L6](L6-run-logged-by-its-square.md), [Z3](Z3-a-liar-keeps-an-archive-waiting.md) and [Z160](Z160-an-archive-stops-looking.md) log new kinds of record, so the store went from version 2 to 5. [The rule for formats](../../docs/releases.md#changing-a-format) asks for a release in between
that reads them and does not write them. There was none.

## The fix

There is none. A build that did not write those records would have all three bugs again, and a released build cannot be taught to read them. We kept the fixes.

An independent model tried keeping the old label, by putting it back by hand on a store that `d85ef45` had run for three payments. `8fbde3f` opened that store, voted, and carried a payment that needed its vote.
So raising the label only at the first new record would let some stores go back. But any sender can cause such a record, with a long run, so that would not keep D77. **Do not change a label by hand:** by its code, the old build takes such a record for damage, and empties the store.
A tool that rewrites the log in the old records could keep the promise. It was not built, so this is open, and not impossible.

The way back is [to move the store aside, and recover](../../docs/operating.md#upgrade). With a right clock, no vote and no money is lost by that, but the receipts in that log stay behind.

## What it cost

A validator that goes back counts among the `f` until it has recovered.

## Tests

Expected to fail: `the_previous_release_opens_a_store_that_this_one_has_upgraded`, in `crates/store/src/lib.rs`. It checks the label with the older build's version numbers, and does not run that build.

## The independent attack

There is no fix to attack. An independent model tried the way back among four real validators of `bbf38ff`, with the binary of `8fbde3f`. These runs are not in CI.

| What was done | What happened |
|---|---|
| The old `validator`, `init` and `recover`, on the new store | Each refused, with a reason, and changed no byte of it. |
| The store and the witness were taken away, just after a vote that one other had shared | The old build stayed `recovering` while that other was down. Then it joined, and that transfer settled. A payment that needed its vote was confirmed. |
| One new validator rebooted beside it, and then all three | They voted after 13 s and 17 s. |
| The new build, on the old build's store | It doubted its disk, and voted after 13 s. |
| Against the runbook, the store that had been set aside was put back under the new build | It recovered. |
| The old build, on a new store with a damaged label | It emptied the store, and recovered. |

The old build has all its old bugs. Above all it does not notice an old disk ([V1](V1-old-disk.md)), and trusts its own clock when it recovers ([V2](V2-slow-clock.md)). The runbook did not warn of either, and now does.

**What is left.** Release 0.1.0 refuses a validator's store that this build has opened.

**What a user can do.** To go back, [move the store aside and recover](../../docs/operating.md#upgrade), one validator at a time. Never give 0.1.0 a backup from before the upgrade.
