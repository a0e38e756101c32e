# Z6003: Honest keys in office sign a short receipt for a transfer that never settled

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model that reviewed the design. Another showed it on real processes.

**How it showed.** One retired key and one liar completed a second receipt for a slot, which is [Z4804](Z4804-retired-keys-keep-their-power.md). Three honest validators shortened it, `lantern verify` took the code, and a shop marked its invoice paid.

**The cause.** A share left on the answer `Settled`, which says only that the slot has passed. That is the same thing only while a slot has one receipt.

**The fix.** For a closed committee's receipt, a validator reads the entry that settled the slot from its log, and shares only if the transfer is the same: `serve::on_shorten`. The asker pays for that lookup.
The permit to vote again would have needed no disk. But a validator has none after a restart, or if it had locked the loser, which is just this case. Deliveries are left alone, or true old receipts would fail.

**The cost.** A true receipt from before a change of keys can be shortened only while a quorum remembers where its slot settled, which is for the latest few million slots, and not at all for one that began from a checkpoint ([Z7063](Z7063-a-newcomer-cannot-shorten-an-old-receipt.md)). The long receipt still verifies.

**The shop's half.** A shop took the long receipt too. It now sets aside a closed committee's receipt for an invoice that was made after it learnt of the change, delivers it, and counts it once a read shows that the books lack so much.
That costs such a payment about 4 s, and each write of invoices one query, once keys have changed. A read shows only a sum, so a true payment could bear out a forged one: one that every gateway hides, or one of the same amount that is set aside too. A model found the second by reading, and the tests showed it once their amounts were equal.
So the shop also has the receipt shortened, which a quorum does only for the transfer that settled the slot. A forged receipt holds up the later ones by 5 s in each round in which the books lack as much. A true one waits while too few validators can shorten it ([Z7063](Z7063-a-newcomer-cannot-shorten-an-old-receipt.md)).
To count only a receipt that no other set-aside one could explain was weighed. It would leave both aside for good, and still miss a hidden payment.

A deposit link lasts for ever, so its age says nothing, and a forger chooses its receipt's date. To set aside every old receipt would make a restore deliver its whole history, one by one. So the books note when a read first shows them to lack nothing under each committee. From then on, an earlier committee's receipt is set aside for any invoice, deposit link or returned withdrawal.
Until that read, which is usually seconds after the shop learns of the change, those still count at once. So does a payment that names nothing, since it may be in the opening balance, where no read would bear it out. For that reason, a true deposit that the operator had given up as missing stays aside.
The tests are the last two in `cli/tests/keys.rs`. None has an older invoice.

**What is left.** A forged receipt for a slot that has not settled does settle, and can then be shortened. That is Z4804.

**The test** is `honest_keys_shorten_only_the_receipt_that_settled`, in `sim/tests/traps/retired.rs`.
