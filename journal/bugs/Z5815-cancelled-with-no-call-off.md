# Z5815: A withdrawal is `cancelled` with no call-off, and is paid later

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** After a loss the service found a withdrawal as a lock, and a rival won its slot. It raised `payout.cancelled`, and the repeated request said `cancelled`. After a second loss that request was paid.

**The cause.** A discovered payout that lost its slot was cancelled, though it had a request's id.

**The fix.** It awaits approval instead, and its request is taken as new. Any other discovered payout that loses raises no event. To delete the row was the other way, but a caller may be following the list from it.

**What it cost.** Such a payout is pending until it is repeated or cancelled. Those that 0.3.0 called `cancelled` stay so, and have no call-off.

**Its test** is `a_forgotten_request_whose_transfer_loses_is_not_called_cancelled`, in [`hidden.rs`](../../crates/merchant/tests/service/hidden.rs).
