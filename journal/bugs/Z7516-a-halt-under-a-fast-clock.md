# Z7516: `merchant halt` under a fast clock refuses statements for as long as the clock was wrong by

> 2027-01-10, `856d0e0d`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7443](Z7443-a-restored-table-changes-a-statement.md), which brought it.

**How it showed.** The log was a table, and the command ran with the clock a year ahead. After the clock was mended and the shop had resumed, every statement that ended in that year got `may_be_forgotten`. 0.3.0 gave it.

**The cause.** [An open gap](Z7448-a-slow-clock-empties-the-gap.md) also had an end, which was the unchecked clock's, and that mark only rises. Its twin was the gap of a loss, which lasted at least until the loss was noticed, or its newest record was made, by clocks that nobody had checked.

**The fix.** An open gap has no end, by its type, until the network confirms a time. A loss's gap ends at most 10 s after that time, since clocks that agree may differ by so much.

**What it cost.** No work. A record's date no longer stretches a gap past those 10 s, which had been some guard against what is left of Z7448: a gateway that lies, and agrees with a slow clock.

**Tested by** `a_halt_under_a_fast_clock_spoils_no_later_period`, in [`table.rs`](../../crates/merchant/tests/service/table.rs).
