# Z7085: Another process's plain payments starve a payment with a marker

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7082](Z7082-markers-starve-each-other.md). No release has it.

**How it showed.** One process paid from a folder with 16 threads, 60 ms from its gateway. A payment with an id and a reference, from another, paid about 20 markers and timed out.

**The cause.** Only markers took turns. Any other payment could take the slot after one.

**The fix.** A payment waits until no process has the turn, for at most an eighth of its timeout. Those that were past that point can still take a slot, but no more follow them. A shared lock would have let overlapping payments keep the marker out for ever.

**The cost.** In a folder that has ever paid a marker, each payment tries one more lock. A process that is paused with the turn delays the others' payments by about 2 s each.
Payments with markers still go one at a time: with a gateway 250 ms away, 8 of 32 at once timed out, and had to be repeated. 0.3.0 paid them all.

**The test** is `a_plain_payment_leaves_the_slot_after_a_marker`, in `client/tests/sdk/markers.rs`.
