# U23: An old opening has a payment flagged as blocked

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it from the documents of `619b9194`. An owner once signed an opening, which its row has since spent past. A liar shows that to a validator that holds one of the owner's payments. Reads are then flagged as undecided, though the payment settles.

## The cause

A hint counts if the payment ends above the opening's base, even if that opening can no longer be certified.

## The fix

Such a hint counts only once the payment has been tried four times in vain.

**What is left.** After an outage, a liar's hint still counts. A holder cannot tell that from [a peer that has dropped a rival opening](../incidents/attacking-lanes.md), which really does refuse for such a one.
Take a holder whose tries have failed, one silent validator, and one that sends the hint. If the silent one is dark and the other honest, the payment can never settle, though it may be certified, so a read must end and be flagged. If the silent one is slow and the other lies, the holder has had the same messages.

## What it cost

Where such a peer does refuse, the first read waits for those tries, which take about 2 s.

## Tests

In `sim/tests/traps/lanes/liars.rs`, `an_opening_that_was_spent_past_blocks_no_payment` passes. Its twin after an outage is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof needs an honest peer that refuses a payment for an opening that can no longer be certified, which is our own rule.
