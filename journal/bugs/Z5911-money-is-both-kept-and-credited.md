# Z5911: Money is shown as both kept and credited

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester, in Chromium.

**How it showed.** "Keep the money" was pressed on a waiting deposit, and the screen then allowed it. The page showed both.

**The cause.** A dismissal and a credit did not know of each other.

**The fix.** `kept` is a state, which only a held deposit can reach, and from which none is credited. Both are checked in the write.

**What it cost.** A deposit that was kept by mistake can only be refunded. The button says so.

**Its test** is `a_deposit_has_one_fate`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs), and the test of its id in [`screening.test.js`](../../crates/demo/tests/screening.test.js), in Chromium.
