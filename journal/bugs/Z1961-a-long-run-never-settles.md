# Z1961: A shrunken gate never took a valid receipt of a long run

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, as a tester of real processes with the gate switched on.

**How it showed.** After [Z1960](Z1960-requests-shut-the-gate.md), a contested payer's receipt for a run of 4,096 was refused for 20 turns on an idle network, and again after restarts.

**The cause.** The least allowance afforded 256 KiB to one source, and the receipt cost at least 384.

**The fix.** The gate and seals are gone.

**What it cost.** [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) stay open.

**Its test.** There is none, since the code is gone. The tester's script did not show it on a build with the gate off.
