# Z1964: Receipts of a long run were refused for 26 s of each turn

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, as a tester of real processes with the gate switched on.

**How it showed.** After an accepted loss, a shop delivered 1,200 receipts of one run again. It took 100 s for 1,146 of them. With no gate, all took 22 s.

**The cause.** Each receipt paid for its whole run so far, though only one transfer was logged.

**The fix.** The gate and seals are gone.

**What it cost.** [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) stay open.

**Its test.** There is none, since the code is gone. The tester's script did not show it on a build with the gate off.
