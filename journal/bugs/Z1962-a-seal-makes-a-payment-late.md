# Z1962: A liar had punctual payments sealed late, and the shop expired their invoices

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, as a tester of real processes with the gate switched on.

**How it showed.** Five invoices were paid in time while the shop was down. One liar asked for a seal of them, and served it first. All five expired, and with `refund_late` were refunded. An indexer kept the seal's date.

**The cause.** A seal bears its own date, and a shop judges lateness by the first receipt that it gets. A liar can do the same with votes, for a recent payment: that is [Z1875](Z1875-a-liar-dates-a-payment-late.md), and is open.

**The fix.** The gate and seals are gone.

**What it cost.** [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) stay open.

**Its test.** There is none, since the code is gone. The tester's script did not show it on a build with the gate off.
