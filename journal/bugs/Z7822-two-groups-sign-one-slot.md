# Z7822: In a half-done hand-over, four honest holders sign two transfers for one slot

> 2027-01-10, `a5129076`. Rank 3. **Open.**

**Found by** a model, as a tester, who read that day's fixes to holders and vaults.

**How it showed.** The newcomer and one stayer had confirmed a hand-over. The leaver and the other stayer signed a draft with old shares, and the first two signed a rival with confirmed ones. The two were not sent. If they split the votes, the account must thaw.

**The cause.** The fix of [Z7028](Z7028-two-of-three-cannot-sign.md) lets confirmed shares sign. Thresholds of two groups need share no holder, and a newcomer knows nothing that was signed before.

**Cures that were weighed.** None was built.

- A holder who has confirmed refuses its old share. That does not help: the old group needs only the leaver and the stayer who has not confirmed.
- Confirmed shares sign only with proof that all have confirmed. That undoes Z7028, which lost money, and was worse. And a stayer who has not seen the end still signs with the leaver.
- Both together were not worked through. One lost holder could then leave neither group able to sign.

The guide and W42 now say to use one group. That is no fix.

**The test** is `the_two_groups_of_a_half_done_hand_over_sign_once_for_a_slot`, in `cli/tests/signing/holders.rs`. It is expected to fail.
