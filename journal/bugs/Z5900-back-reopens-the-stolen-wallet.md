# Z5900: Back after a move reopens the stolen wallet

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the pages.

**How it showed.** After a move, Back showed the old wallet with its old balance, and its stolen address to be paid at. So did a tab that was open before. A second move then dropped the funded key.

**Cause.** Only the last screen of the move knew that the key was replaced, and an earlier listener replaced that screen first.

**Fix.** Each tab compares its key with the stored one when storage changes, and before any step through the history. If they differ, it reloads. Unlocking opens the key that is stored then.

**Cost.** Other tabs ask for the passphrase again, also after another wallet is restored.

**Test.** "Back opens the new wallet, and so does every other tab", in `moving.test.ts`.
