# Z7510: A marker that cannot get through stops every other process of its folder

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7447](Z7447-far-plain-payments-starve-a-marker.md), which brought it.

**How it showed.** One process pays with an id, a reference and `--timeout 600`, through a link that loses transfers. Another, with a sound gateway and `--timeout 45`, fails as `unanswered` after 34 s, with nothing signed. 0.3.0 pays in 0.1 s.

**The cause.** The holder of the turn shows that it runs while it merely retries, and nobody passes one that runs.

**Fix.** A process now makes its read, and every other check that needs the network, before it takes the turn. So a holder waits for its marker, which is in the outbox. A waiter that sees nothing signed for 2 s sends that marker through its own gateway.
The holder sees the receipt in the outbox, signs its payment, and lets go. Nobody passes a holder that runs, so Z7447 stays mended. The bug's script now pays in 2.2 s.

| Option, on paper | Why not |
|---|---|
| The waiter finishes the pending marker itself | The holder still has the turn, and may be stuck in a read, with no marker yet. This is part of a fix |
| Show a beat only after progress | A holder that is far away looks stuck for a round trip, so any limit brings Z7447 back at some distance. It is the likeliest fix, with the limit taken from the waiter's own round trip |
| Pass the holder when time is short | The payment would go through, but after 34 s |
| Undo the fix of Z7447 | That bug is worse: it takes only distance and a busy folder |

**Cost.** A waiter loses 2 to 4 s. A holder still waits in its turn for a shop's answer, and for another call's payment at a till, which holds up every payment anyway.

**Test.** `a_process_that_is_stuck_marking_holds_up_no_other_and_is_passed_by_none`, in `crates/client/tests/sdk/markers.rs`.
