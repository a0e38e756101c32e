# Z7517: Payments with an id and a reference queue for the turn, and the later ones fail

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester of the fix of [Z7447](Z7447-far-plain-payments-starve-a-marker.md).

**How it showed.** 32 processes of one folder each pay once, 300 ms from their gateway, with the default timeout. 15 fail as `unanswered` after 11 s, with nothing signed. 0.3.0 pays all in 10.5 s, and 16 processes all pass.

**The cause.** Each needs a read and a marker, which are two round trips, in turn. That is 19 s for all, and a waiter gives up at three quarters of its timeout.

**A wrong guess** was that the fix of Z7447 brought it. In one run on `fad04b55`, from before that fix, 12 of the 32 failed too, and one of those was left `pending`. So markers for ids brought it, and that fix [stays](Z7510-a-stuck-marker-stops-its-folder.md).

**No fix was built.** Waiting longer would break the timeout. The holder's read could serve the next in turn, which halves the time and moves the limit to about 64. Only one marker for all who wait would remove it, and that changes what a marker proves.

**Its test** is [a script](../../check/open-bugs/wallets/z7517_marked_payments_queue_beyond_their_timeout.py) that CI plays.
