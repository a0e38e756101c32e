# Z4100: After a break with its anchor, a lost store never caught up

> 2027-01-10, `644998cf`. Rank 2. **Fixed,** before any release.

## How it showed

Seed 2223, with `REBOOTS=1 ANCHORS=1 TAKEOVERS=1`: one of 3,500 longer runs. A validator lost its disk, needed a checkpoint, and never voted again.

## The cause

After a break with its anchor, a process holds back what it sends until peers deny that it has been replaced. It went on holding if they showed it a higher claim.
That is right for a voter, whose held votes must never leave. But a lost store is always shown the claim of its former disk. So it could not ask for a checkpoint, and so never came to outbid that claim.

## The fix

Only a process that was admitted goes on holding (`take_survey` in `safety/src/lives/admission.rs`).

`a_break_does_not_stop_a_lost_store_that_must_outbid_a_claim` in `traps/lives.rs` fails without it. The planted bug is `a-break-outlasts-a-rivals-claim`.
