# U19: Builds from before lanes misread an account that has thawed

> 2027-01-09, `619b9194`. Rank 2. **Open.**

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** An indexer of `8cf3c353` names about 2⁴⁰ holes that never existed, and its `lantern audit` fails. Its shop answers that customer's receipt with 503.

**Why no fix is possible.** The fault is in programs that have been released, which take a new lane's first sequence number for a gap. That number is signed, so no later program can show them another, and hiding the transfer would lose a payment.
`619b9194` and later builds know lanes.

**Test.** None, since it needs that build.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since released programs cannot be changed, but nothing shows that servers could not refuse them, as they refuse an old validator, so that they fail without a wrong answer.
