# Z5604: The Go verifier accepts transfers and geneses that validators refuse

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester, by trying faults that other systems have had.

**How it showed.** `ValidTransfer` took four of the eight `bad_transfers` of the vectors: zero, sequence 2^53, a weak recipient, and a weak sender, for which anyone can sign. `NewNetwork` took a weak validator.

**The cause.** The verifier was cut out of the outside check, which meets only what honest programs make. Its tests played only the vectors for receipts.

**The fix.** It checks a transfer's fields, every bound on a genesis, a newcomer's key, and the length of a run. Its tests play the vectors for transfers, weak keys, rosters and geneses.

**The cost.** `ValidTransfer` decodes two more points. A receipt's check does not call it.

**The tests** are in `sdk/go/strictness_test.go`.
