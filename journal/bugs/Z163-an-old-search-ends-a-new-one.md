# Z163: The end of an archive's old search could end its new one

> 2027-01-02, `63b6c81`. **Fixed.**

## How it showed

An independent model attacked [Z160's fix](Z160-an-archive-stops-looking.md) in the simulator. A liar kept an archive's search open, after the honest peers had sent all that they had. The archive was then cut off, missed more, and began to install another checkpoint.
Just then the liar said that it had sent everything. The archive never fetched the receipts of its second absence, though two honest peers had them.

## The cause

Until the ledger was loaded again, [the old search](../../crates/validator-rules/src/checkpoint/backfill.rs) went on, without the peers that had finished. When its last peer finished, the whole list was dropped, with what had just been added.

## The fix

An install that adds to the list begins the search anew, with every peer.

## What it cost

Nothing. The load that follows began it anew in any case.

## Tests

`an_old_search_that_ends_during_an_install_does_not_end_the_new_one`, in `sim/tests/installing.rs`, failed before.

## The independent attack

An independent model found nothing, in 30 runs of the simulator that are not in CI. The liar ended its log 0, 0.2 or 2 s into the second install, and the archive's disk jobs took 0.5 or 3 s.
Each was run with no other fault, with the install stalled for 40 s, with both honest peers cut off for 30 s, with a full disk for 30 s, and with a power cut.
The archive got all 94 receipts each time, and none twice. With the fix taken out, it had only 2 of them in 12 of those runs. No real processes were run.
