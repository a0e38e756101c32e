# Z1965: Behind a shrunken gate, abandoned transfers stayed locked, and reads waited

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, as a tester of real processes with the gate switched on. It showed this only once, since a second run failed in its set-up.

**How it showed.** After [Z1960](Z1960-requests-shut-the-gate.md)'s requests, with the gateway listed, 1,500 senders a second crashed for 20 s. Reads took 22 to 51 s, and over 3,500 transfers were still locked 51 s later. With no gate it was 0.4 s, and none.

**The cause.** Validators could not afford each other's certificates for those transfers, and dropped them.

**The fix.** The gate and seals are gone.

**What it cost.** [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) stay open.

**Its test.** There is none, since the code is gone.
