# F26: an old folder paid again, and a restored holder signed a rival

> 2027-01-09, `619b9194`. Rank 2. **Fixed,** but for a whole disk that goes back, which is [K4](K4-a-restore-signs-a-rival.md).

**Found by** a model, as a tester of `619b9194`.

**How it showed.** An old folder sent a queued payment with no id, which a restored one had made. Also, a holder whose folder was put back from a backup signed a second transfer for a slot.

**Cause.** A row with no key raised no doubt. A holder's slots are only in its folder.

**Fix.** Queued rows go through the [one rule](../decisions/one-rule-for-already-paid.md) whether or not they have a key, and wait while an earlier slot has no receipt (U14). **The second part is open.** A folder with no network that is put back is the same, byte for byte, as one that never signed, and a transfer that nobody has sent is in no draft's proof. The other signer never saw the first request. So the two have the same inputs as a pair that must sign. Only a threshold at which any two groups share two holders would outlast one restore.

A second model checked this argument. It holds for a restore of the whole machine, while only the signers take part. It does not cover a folder that is put back alone: a holder could keep its last slot in memory, beside its mark, and so notice that until the next reboot. That is not built.

**Cost.** Two devices that queue the same payment on purpose need `finish --not-paid-before`.

**Test.** `a_queued_payment_with_no_key_is_held_back_if_another_copy_has_made_its_like`, in `crates/client/tests/sdk/once.rs`. Beside it, `an_offline_folder_that_is_put_back_from_a_backup_signs_no_rival` is for the second part.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof does not cover a folder that is put back without its machine.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for a folder that is put back on a running machine.

## A folder that is put back on a running machine

Each slot that an offline wallet or a holder gives away is now also a private file in `/dev/shm`, with the transfer in it (`wallet/offline/witness.rs`). A folder that lacks the slot finds the file, refuses the rival, and gives the earlier transfer back.
The file has two names: one from a random id in the folder, which any copy keeps, and one from the folder's path, for a backup that is older than the id.

One name for the account alone was rejected. Holders who rehearse on one machine would then share their slots, and one's abandoned part would bar the others.

**What it cost.** 8 KB of memory for each signature, until the reboot.

**What is left, for a second reader.** A machine with no network has its disk, its memory and the draft. After a reboot, or a logout that clears shared memory, with the folder put back, the first two are those of a machine that never signed. The draft's maker need not know of a transfer that nobody has sent. So it must sign.
A system with no `/dev/shm` is always in that state. So is a backup from before the id that is put in another place.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, accepted that only for a whole disk that goes back, or another machine. [A script](../../check/open-bugs/wallets/f26_old_folder_pays_again.py) shows the rival after a reboot.

## A folder that is put back after a reboot

The same files are now also written, and synced, under `$XDG_STATE_HOME/lantern/slots`, which is `~/.local/state` by default. So a reboot, or a logout that clears shared memory, forgets nothing. The script now demands a refusal after a reboot, and shows the rival only with that folder gone too: the case that the second reader accepted.
It costs two small files and four syncs for each signature, which are never removed. A machine with no writable home has only its memory, as before.

We did not take the other cheap fix that was proposed, which is one order of gateways for a wallet that is restored or has seen another copy. By argument it does harm: the other copy, or the lost one, still used the near gateway, so in one region the two would now meet at different gateways where they had met at one.
