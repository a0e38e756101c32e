# KN14: Liars can shorten the turn in which a quorum must sign a roster to seconds

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

`docs/security.md` calls it a limit, and links no proof.

**The cause** was the fences of version 1. An older `security.md` says so: "Liars that ask for fences cut that to its first `skew_ms + delay_ms`". A later cut dropped the reason, and the sentence outlived the fences.

**The fix** was thus the removal of version 1. What a liar has in their place is claims, which raise floors only after a grace, and each validator's tally begins again under a newer lineup before that ends.

**The test** is `a_liar_that_keeps_claiming_does_not_shorten_a_turn`, in `sim/tests/traps/floors.rs`. The liar claims ten times a second, and the third approval comes 6, 15 and 27 s into a turn of 30. The roster opens within 2 s each time. It passed with no change to the code, so it was never seen to fail.
