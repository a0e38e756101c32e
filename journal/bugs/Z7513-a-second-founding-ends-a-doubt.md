# Z7513: A second founding turns a doubt into the owner's word

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7121](Z7121-what-a-new-founding-still-forgets.md).

**How it showed.** A restored folder was unsure of an id. It made one plain payment, the network was founded once more, and it paid that id again.

**The cause.** A whole outbox of the last network counted as proof, though that network had a past too. A genesis does not say whether its forerunner was founded again.

**The fix.** Before a folder makes an outbox on a network that was founded again, it notes that in the file `founded-again-ID`. Such an outbox counts only if its signer knew its past then, by a finding or by its owner's word.

**The cost.** A folder that paid no id between two foundings needs the word, even if it is whole. Opening a folder on such a network looks for one more file.

**It cannot see** a middle network on which only 0.3.0 opened the folder, since that left no note. A shop that named only its newest books had the same hole: [Z7644](Z7644-a-second-founding-frees-old-keys.md).

**The test** is `a_doubt_outlasts_a_second_founding`, in `cli/tests/founded_again.rs`.
