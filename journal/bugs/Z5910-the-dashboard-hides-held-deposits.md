# Z5910: A held deposit cannot be recognised or released

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as tester, in Chromium.

**How it showed.** It showed as "Unmatched", with no customer and no Release button. "Keep the money" looked like accepting it.

**The cause.** The record had no field for a hold, nor for whose deposit it was.

**The fix.** Payments have `deposit_status` and `depositor`. The badge, the buttons, the filter and the overview follow from those.

**What it cost.** Nothing.

**Its test** is that of its id in [`screening.test.js`](../../crates/demo/tests/screening.test.js), in Chromium.
