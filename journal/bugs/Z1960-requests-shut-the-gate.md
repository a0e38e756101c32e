# Z1960: Ten messages from one liar shrank every gate, and honest payments stalled

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, as a tester of real processes with the gate switched on.

**How it showed.** The liar asked two of three honest validators for a checkpoint, five times in rotation, and went dark. Of 45,000 payments through an unlisted gateway, 17,022 were then confirmed, with a p99 of 30.6 s. With no gate it was 44,926, and 0.7 s.

**The cause.** A request made a checkpoint due at its hearer, and expired just before it would have been passed on. The third validator took no cut. The count of overdue turns only grew, and was kept over restarts.

**The fix.** The gate and seals are gone.

**What it cost.** [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) stay open.

**Its test.** There is none, since the code is gone. The tester's script did not show it on a build with the gate off.
