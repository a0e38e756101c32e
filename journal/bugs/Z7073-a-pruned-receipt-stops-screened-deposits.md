# Z7073: With a screen, one pruned outgoing receipt stops every deposit

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as tester, in changes that came after that commit.

**How it showed.** A shop was down while its owner paid by hand, and validators pruned that receipt. No deposit was credited afterwards, though the screen allowed it, and `/health` blamed the screen.

**The cause.** Any transfer that the books lacked might be the refund of a deposit, so all waited. That included deposits which were made after it had settled.

**The fix.** The books note when a quorum first showed the lacking slots settled, and judge or release any deposit whose receipt is no older. The verdicts on older ones are kept in memory, and hold up no other. `/health` and the guide give the reason.

**What it cost.** A deposit from before that read still waits for an indexer or a write-off. The rule trusts a receipt's date, so it errs if a deposit is dated ahead, refunded, and forgotten with its send log, all before that date has come. Nothing is added for books that lack no slot.

**Tested by** `a_pruned_receipt_holds_up_only_the_deposits_that_it_could_refund`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
