# Z1100: A peer that had itself been replaced was believed when it denied a successor

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model that tested `619b9194` left it as a lead of [A15](A15-a-doubter-denied-a-successor.md), and the simulator then showed it. Two validators of seven are replaced, and one standby reports to the other.
Both rows are restored. Each old process knows nothing, and one votes again on the other's word. No honest disk goes back.

## The cause

A validator answers others during its own restart or roll call, so that a quorum which starts together does not deadlock.

## The fix

Such a peer counts only while no later tenure of its key is known. `tenure/denials.rs` shows that some honest peer among those counted knows of the first takeover.
Never to count one would have been simpler. But an anchored reboot of two beside `f` dark would then wait for ever.

## The cost

A roll call fetches each peer's tenures, and so can learn of a dead standby that only a liar had heard of. That can cost the standby's validator one recovery, as a peer's restart already could.

## Tests

`a_peer_that_was_itself_replaced_is_not_believed` in `traps/denials.rs`, with the planted `a-replaced-peer-denies-a-successor`. In the model, the flaw `CountsTheReplaced`.
