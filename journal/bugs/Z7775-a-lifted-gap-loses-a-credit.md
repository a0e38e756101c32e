# Z7775: A reboot's gap is lifted though a snapshot lost a credit

> 2027-01-10, `889ce4f8`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** After a loss, a deposit was nobody's. A snapshot was taken, its link was asked for again, and the snapshot came back as a reboot. An ended statement then lacked the credit, with status 200.

**The cause.** A request for a link credits such a payment with no transfer, and `note_reboot` did not count that as something that waits.

**The fix.** It does. Nothing tells a link's reference from any other, so every unmatched payment by others counts, unless its reference is zeros or a nonce.

**What it cost.** With a log in files, books that have such a payment keep the gap of every reboot. A statement that begins or ends in one gets `may_be_forgotten`.

**Its test** is `a_snapshot_that_passes_for_a_reboot_takes_no_credit`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs).
