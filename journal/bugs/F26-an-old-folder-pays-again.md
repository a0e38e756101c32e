# F26: an old folder paid again, and a restored holder signed a rival

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** An old folder sent a queued payment with no id, which a restored one had made. Also, a holder whose folder was put back from a backup signed a second transfer for a slot.

**Cause.** A row with no key raised no doubt. A holder's slots are only in its folder.

**Fix.** Queued rows go through the [one rule](../decisions/one-rule-for-already-paid.md) whether or not they have a key, and wait while an earlier slot has no receipt (U14). **The second part is open.** A folder with no network that is put back is the same, byte for byte, as one that never signed, and a transfer that nobody has sent is in no draft's proof. The other signer never saw the first request. So the two have the same inputs as a pair that must sign. Only a threshold at which any two groups share two holders would outlast one restore.

A second model checked this argument. It holds for a restore of the whole machine, while only the signers take part. It does not cover a folder that is put back alone: a holder could keep its last slot in memory, beside its mark, and so notice that until the next reboot. That is not built.

**Cost.** Two devices that queue the same payment on purpose need `finish --not-paid-before`.

**Test.** `a_queued_payment_with_no_key_is_held_back_if_another_copy_has_made_its_like`, in `crates/client/tests/sdk/once.rs`. Beside it, `an_offline_folder_that_is_put_back_from_a_backup_signs_no_rival` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof does not cover a folder that is put back without its machine.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for a folder that is put back on a running machine.
