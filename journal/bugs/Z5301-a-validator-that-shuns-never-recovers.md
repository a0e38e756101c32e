# Z5301: A validator that shuns a seat does not come back from a reboot

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the operator's tools. Two of its random walks met it.

**How it showed.** Three of four honest validators set `shun = [3]`, as the guide advises on a guess. One rebooted, or lost its disk, and stayed out for as long as it was watched. It voted within a second once the line was removed.

**The cause.** A recovery among four needs the shunned seat's report, which counts only once its feed has been followed. Nothing was fetched from a shunned seat, so one entry that only it listed stopped the cursor for ever.

**The fix.** While a validator does not vote, it fetches from a shunned seat whose report has come. It also does once it has waited in vain for the others, which covers a plain restart beside a dark peer.
To stop shunning for the whole of a recovery was simpler, but would give a liar all of a long catching up to hand over its stock.

**The cost.** A shunned liar can bring a recovering validator its entries, from its report until the admission. That may spoil a checkpoint's turn, once for each recovery.

**The test** is `one_that_shuns_a_seat_still_recovers`, in `sim/tests/traps/graces.rs`.
