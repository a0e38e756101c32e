# Z1004: Lookups kept validators whose anchors were down "voting" at a gateway

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Two of four anchors were down, and a client polled for a receipt. The gateway stayed ready, and said that all four voted.

## The cause

Such a validator withholds its status. The gateway believed the last one for as long as any reply came.

## The fix

A validator counts as voting for only 4 s after its last status or vote.

## What it cost

Nothing.

## Tests

`other_replies_do_not_keep_an_old_status_alive`.
