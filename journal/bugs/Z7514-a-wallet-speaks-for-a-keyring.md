# Z7514: A wallet's whole outbox speaks for the keyring in its folder

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7121](Z7121-what-a-new-founding-still-forgets.md).

**How it showed.** A restored folder's keyring held another folder's transfers, and its wallet had made account 0's only payment. After founding again, the keyring paid an old id again.

**The cause.** Any one whole outbox wrote the file that holds the owner's word, for every signer in the folder.

**The fix.** A signer needs its own old outbox to be whole, and the other to show no other copy. What it finds goes in a file of its own, which ends in `.knows-past`. Only the owner writes the word.
To demand only that no outbox shows a copy would have missed a keyring that was never opened on the old network.

**The cost.** A folder that changes from a wallet to a keyring at a founding needs the word.

**The test** is `a_wallets_outbox_does_not_speak_for_the_keyring_in_its_folder`, in `cli/tests/founded_again.rs`.
