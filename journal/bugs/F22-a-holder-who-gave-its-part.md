# F22: A holder who gave its part for a dropped opening can sign no more payments

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Two of three holders begin `draft --thaw --lane 1`, and the first does not finish it. No signature exists. The account goes on paying in its old lane.
The second holder now refuses every payment: "the draft is for a slot that this wallet has passed". `draft --thaw` says that there is nothing to do.
So two of three has become two of two. Once the account has paid again, that holder refuses lane 1 too. It signs an opening of lane 2, which costs a reserve.

**Promise.** D148: a threshold of holders can pay. N72. To refuse is defensible, since the opening might yet be finished. The message is wrong, and names no cure.

**Cause.** `crates/client/src/wallet/offline.rs:154` moves the tally to the new lane when a part is given. Line 149 then refuses the old lane.

**Repeats.** 3 of 3 runs. **Control.** With no dropped opening, every pair pays.

**The tester's idea for a fix.** Say that this holder has signed an opening, and that `draft --thaw --lane N` with the next lane ends it.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f22_holder_after_a_dropped_opening.py) shows it.
