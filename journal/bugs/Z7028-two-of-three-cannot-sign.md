# Z7028: A shared account that is funded before its ceremony's last lap is lost with one holder and the file

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows**: the last holder to confirm is shown the address, and the account is funded. That holder's folder and the file are lost before the last lap. The other two have confirmed right shares, but `join` awaits the lost one for ever, and `sign` says "no share yet". If the file survives, they sign. The guide does fund only after the last lap, but neither it nor the command says that this matters.
- **Cause**, as read: `Holder::sign` (`custody/src/holder.rs`) uses only `share`, and never `part.confirmed`. The last confirmation exists only in that one folder and the file.
- **What might mend it:** let a holder sign with a confirmed share, given a draft that proves the address funded. At least say "do not fund it until every holder has seen this".

No fix has been tried. **The test** is [its script](../../check/open-bugs/wallets/z7028_two_of_three_cannot_sign.py), which is expected to show it.
