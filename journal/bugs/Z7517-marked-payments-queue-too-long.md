# Z7517: Payments with an id and a reference queue for the turn, and the later ones fail

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7447](Z7447-far-plain-payments-starve-a-marker.md).

**How it showed.** 32 processes of one folder each pay once, 300 ms from their gateway, with the default timeout. 15 fail as `unanswered` after 11 s, with nothing signed. 0.3.0 pays all in 10.5 s, and 16 processes all pass.

**The cause.** Each needs a read and a marker, which are two round trips, in turn. That is 19 s for all, and a waiter gives up at three quarters of its timeout.

**A wrong guess** was that the fix of Z7447 brought it. In one run on `fad04b55`, from before that fix, 12 of the 32 failed too, and one of those was left `pending`. So markers for ids brought it, and that fix [stays](Z7510-a-stuck-marker-stops-its-folder.md).

**Fix.** A turn now takes one round trip, as a payment with an id did in 0.3.0. Each process reads [before it queues](Z7510-a-stuck-marker-stops-its-folder.md). Its marker leaves with the last holder's payment, in two plain requests, since to open a stream takes a round trip more. A waiter gives up at seven eighths of its time.
The bug's script now pays all 32 in 13.3 s, with a debug build on a machine at a load of 200.

A read may now be as old as the queue. Safety never rested on its age, and each marker that is certified meanwhile shows that no other copy has the slot. If nothing is signed for 2 s, it reads again. So it does if the read shows too little, since that does not count the units that markers gave back.

**What is left** is the rate of one folder: one such payment in each round trip. More than fit into a timeout still fail, with nothing signed. Only one marker for all who wait would remove that, and it changes what a marker proves.

**Test.** `those_that_wait_to_mark_read_meanwhile_and_a_repeat_does_not_wait` and `marked_payments_at_once_can_spend_all_that_there_is`, in `crates/client/tests/sdk/markers.rs`. No test counts the round trips.
