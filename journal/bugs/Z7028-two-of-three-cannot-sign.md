# Z7028: A shared account that is funded before its ceremony's last lap is lost with one holder and the file

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows**: the last holder to confirm is shown the address, and the account is funded. That holder's folder and the file are lost before the last lap. The other two have confirmed right shares, but `join` awaits the lost one for ever, and `sign` says "no share yet". If the file survives, they sign. The guide does fund only after the last lap, but neither it nor the command says that this matters.
- **Cause**, as read: `Holder::sign` (`custody/src/holder.rs`) uses only `share`, and never `part.confirmed`. The last confirmation exists only in that one folder and the file.

**The fix.** A holder signs with a share that it has confirmed. An address is shown only once all have confirmed, so all can then sign. A folder with no other share first checks that the draft proves that address funded, and only then becomes a wallet, so it shows no address early.
The twin is in a replacement: the one holder who has dropped its old share is lost, and leaves a newcomer who cannot sign, and one stayer. A stayer that has two shares now uses the one that the request's approvals are for, and else its old one.

**The cost.** In that state the newcomer must sign first, and the ceremony never ends, so the money should be moved.

**The tests** are the two `…_though_only_a_lost_third_saw_…`, in `cli/tests/signing/holders.rs`.
