# Z7446: A fast clock stops screened deposits, after it is mended too

> 2027-01-10, `fad04b55`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7073](Z7073-a-pruned-receipt-stops-screened-deposits.md).

**How it showed.** A shop that lacked a pruned receipt came back an hour ahead. Its clock was mended, and it was restarted. That hour's deposits still waited, though the screen allowed them.

**The cause.** The books kept the first time at which they saw those slots settled, by the later of two clocks, and nothing could lower it.

**The fix.** Each sighting lowers the times of all the slots that it covers.
Noting one only while the clocks agree was weighed, and would stop deposits under a slow clock too. Taking the network's time alone would let one gateway date a sighting back, and have a refunded deposit credited.

**A wrong guess.** That alone passed a first test, and the tester's script still showed the bug. A write that changed only a sighting was taken for empty, and rolled back. So a sighting was also lost for good if the first read came before the network's time was known. Such a write now commits.

**What it cost.** One more commit at each check-in, and at each read while the treasury is `learning`. A deposit that was made while the clock was still ahead waits for an indexer or a write-off, like any from before the sighting.

**Tested by** `a_clock_that_was_ahead_holds_up_no_deposit_once_it_is_mended`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).

**A gateway that lies.** A model that read the code feared that one which alone gives the time could set a sighting years ahead. It can, but only until an honest gateway answers, whose reading lowers it. `no_gateway_holds_up_deposits_for_years` passed with no change.
To keep an earlier reading that still agrees with our clock was weighed. A machine that was paused has just such a reading, and a slow clock.
