# Z1963: With no liar, catching up gave old payments new dates

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, as a tester of real processes with the gate switched on.

**How it showed.** A validator caught up on 55 MB of plain batches from one peer. The shop then expired 2, 8 and 25 of 140 punctual invoices, in three runs. With no gate it expired none.

**The cause.** What only one peer listed paid its whole size. So all beyond 24 MiB was sealed, under the date of the catching up.

**The fix.** The gate and seals are gone.

**What it cost.** [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) stay open.

**Its test.** There is none, since the code is gone. The tester's script did not show it on a build with the gate off.
