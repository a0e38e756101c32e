# Z7063: A validator that began from a checkpoint gives no share for a receipt from before a change of keys, so with `f` down that cannot be shortened

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Rank 3.** The fix of [Z6003](Z6003-honest-keys-shorten-a-forged-receipt.md) brought it, and stays, since that was a wrong answer.
- **Shows:** among four, a key is replaced, and the newcomer starts from a checkpoint. One other validator is killed. `lantern shorten` on a receipt of a minute ago fails for 35 s, and says that too few have signed "yet". Payments work. It succeeds if the newcomer kept the old store. Two runs of two.
- **Cause:** `serve::on_shorten` needs the log's record for any closed committee. One that began from a checkpoint has none, and a change of keys makes just such a validator.
- **What might mend it:** have the gateway get the transfer certified again by the committee in office, or let the validator ask peers for the slot's receipt. At least correct the page and the error.
- **0.3.0:** no.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z7063_a_true_receipt_is_never_shortened.py), which is expected to show it.
