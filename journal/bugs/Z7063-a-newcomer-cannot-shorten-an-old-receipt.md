# Z7063: A validator that began from a checkpoint gives no share for a receipt from before a change of keys, so with `f` down that cannot be shortened

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#four-arguments),** which is a model, agreed that to ask peers is unsafe, and refused this as a limit.

**Found by** a model, as a tester.

- **Rank 3.** The fix of [Z6003](Z6003-honest-keys-shorten-a-forged-receipt.md) brought it, and stays, since that was a wrong answer.
- **Shows:** among four, a key is replaced, and the newcomer starts from a checkpoint. One other validator is killed. `lantern shorten` on a receipt of a minute ago fails for 35 s, and says that too few have signed "yet". Payments work. It succeeds if the newcomer kept the old store. Two runs of two.
- **Cause:** `serve::on_shorten` needs the log's record for any closed committee. One that began from a checkpoint has none, and a change of keys makes just such a validator.
- **0.3.0:** no.

**To ask peers would undo Z6003.** The newcomer N has only a checkpoint, which does not say which transfer took a slot. So it would share on the word of the two peers that answer. Among four those may be honest, with the third down.
Or they may be the liar and one laggard that has been handed a forgery, with the third holding the truth. N sees the same, and in the second case its share completes a short receipt for the forgery, which today it does not. A new vote needs a permit, which N lacks for the same reason.
To wait for all three is safe, but mends nothing, since three shares are then enough without N.

What is left to try is to fetch the recent slots from all three while they are up, when N joins. That is a new kind of catching up, for a receipt whose long form verifies. It was not built. The error now says that the short form may never come.

**The test** is [its script](../../check/open-bugs/nodes/z7063_a_true_receipt_is_never_shortened.py), which is expected to show it.
