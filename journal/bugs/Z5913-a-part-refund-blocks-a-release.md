# Z5913: A part refund of a held deposit blocks the release of the rest

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester, in Chromium.

**How it showed.** Nothing warned of it, and the rest could never be credited.

**The cause.** A backend credits the event's whole `amount`, so a release had to refuse. Nothing stopped the refund.

**The fix.** A held deposit is refunded only in full. To refund a part, release it or keep it first. To credit the rest in its place would have changed what `amount` means, for every backend.

**What it cost.** Such a request now gets `not_refundable`.

**Its test** is `a_deposit_has_one_fate`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs), and the test of its id in [`screening.test.js`](../../crates/demo/tests/screening.test.js), in Chromium.
