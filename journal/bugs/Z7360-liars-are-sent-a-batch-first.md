# Z7360: Liars are sent each batch ahead of the validators whose votes are needed

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, by reading. At full size, sending took 26 ms under attack, and 12 to 19 beside 33 dark.

**The cause.** A batch's copies share the gateway's link, and left in order of each validator's delay, the longest first. Far liars' copies went among those of far honest validators, and one that feigns a delay could go first of all.

**The fix.** Those whose votes have lately made receipts, and refused little, go first. To be among them, a liar must help. The gain was not measured.

**The cost.** An honest validator that has just become needed is sent to last, until its vote is in a receipt.

**The test** is `a_far_liar_is_sent_a_request_after_those_whose_votes_are_needed`, in `gateway-rules/tests/gateway/haste.rs`. Before the fix the liar came first.
