# Z1242: A validator whose room for parking is full takes no seal, and never catches up

> 2027-01-09, `619b9194`. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

**Who found it.** A model, in a sweep of [the new seals](../decisions/seals-that-are-receipts.md): seed 1168, with seals, lanes and sluggish readers. The faulty line is older.

**How it showed.** A recovering validator stayed 17 transfers behind through 30 s of calm, with 16 parked. Its peers kept making seals for it.

**The cause.** It refused a seal from any maker whose entries filled its room for parking. But the seal held the transfer that those entries waited for. Everyone else had that, so no feed listed the seal.

**The fix.** Such a maker may bring one seal every 2 s, just as its feed may bring one entry.

**What it cost.** Nothing with the gate off. With it on, a liar can have one more seal parked every 2 s.

**Its test.** `a_maker_that_has_filled_the_room_for_parking…`, in `seals.rs`. It failed before the fix.
