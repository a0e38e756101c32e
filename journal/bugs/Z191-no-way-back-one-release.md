# Z191: A validator cannot go back one release with its store

> 2027-01-02, `cee337b`. **Open.**

## How it showed

D77 promises that an operator can go back one release. A build of `8fbde3f` refuses a store that this build has opened. The list of promises marks that as W23.

## The cause

The fixes of [L6](L6-run-logged-by-its-square.md) and [Z3](Z3-a-liar-keeps-an-archive-waiting.md) log new kinds of record, so the store went from version 2 to 4. [The rule for formats](../../docs/releases.md#changing-a-format) asks for a release in between
that reads them and does not write them. There was none.

## The fix

None was tried. A build that did not write those records would have both bugs again, and a released build cannot be taught to read them. We kept the fixes.
The way back is [to move the store aside, and recover](../../docs/operating.md#upgrade). No vote and no money is lost by that, but the receipts in that log stay behind.

## What it cost

A validator that goes back counts among the `f` until it has recovered.

## Tests

Expected to fail: `the_previous_release_opens_a_store_that_this_one_has_upgraded`, in `crates/store/src/lib.rs`. It checks the label with the older build's version numbers, and does not run that build.

## The independent attack

There is no fix to attack. L6's page tells of a real validator that went back, and recovered.
