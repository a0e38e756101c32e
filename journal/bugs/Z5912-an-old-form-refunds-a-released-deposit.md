# Z5912: A deposit is both credited and refunded

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester, in Chromium.

**How it showed.** A held deposit's refund form was opened, the deposit was released, and the form was sent.

**The cause.** The form's basis did not say whether the deposit was credited.

**The fix.** It does now. A new form for a credited deposit says to debit its customer. The API still refunds one, and that refund names the customer.

**What it cost.** Nothing.

**Its test** is that of its id in [`screening.test.js`](../../crates/demo/tests/screening.test.js), in Chromium.
