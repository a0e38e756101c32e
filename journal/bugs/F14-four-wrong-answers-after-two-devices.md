# F14: Four wrong answers after two devices split the votes

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After a split, `payout` did not thaw an encrypted wallet, `finish` exited with 0 beside a held payment, `--stake-up-to` staked its ceiling again, and Python's `next_sequence` stayed in the closed lane.

**Cause.** The first was F11. `finish` did not look at `held`. The ceiling counted one lane. `read` and `read_many` asked as a wallet does that knows no lanes.

**Fix.** `finish` exits with 75. The ceiling counts every lane. Both reads ask for the highest lane.

**Cost.** After a deadlock, `finish` exits with 75 for as long as the payment is held. A payout with a ceiling makes two more reads.

**Test.** The two marked F14 in `crates/cli/tests/thawing.rs`.
