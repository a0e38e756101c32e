# Z2280: After an accepted loss whose slot is spent again, a shop's later invoices are held, and never expire

> 2027-01-09, `ca34c403`. Rank 2. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** Validators give up the shop's latest payment, and its payer uses the slot again.

**The cause.** The fix of Z2142 brought it. By reading, `Proof::end` forgets a lost payment once a rival settles its slot.

**The fix.** Validators place a slot, whichever transfer has settled it. So once the service has delivered a page of its receipts again, it looks up those slots that are settled. A later receipt for another transfer proves that the payment is lost for good.
The books note that, and every proof then leaves it out. `/health` goes on saying that the ledger lacks it, which is true.

**Cost.** One more lookup for each payment that is delivered again. At first that followed each delivery, where one that got no answer held the next up for 30 s. If the rival's receipt has been pruned and no indexer has it, invoices are held as before.

**Test.** `a_lost_payment_whose_slot_is_spent_again_holds_no_later_invoice_and_covers_none`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs).
