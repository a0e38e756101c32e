# Z5813: After a restore of the books, a follower of `payouts?after=` misses withdrawals

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The follower's last record was a call-off that was not yet signed. After a restore it saw none of the three withdrawals behind that.

**The cause.** A restore drops what nobody asked for and holds no slot. It was made again, with the same id, at the list's end. Proofs and stakes went the same way.

**The fix.** A restore notes the place of each payout that it drops, and one that is made unasked takes any such place.

**What it cost.** One query in a write that makes upkeep, or discovers a payout.

**Its test** is the last in [`call_offs.rs`](../../crates/merchant/tests/service/call_offs.rs).
