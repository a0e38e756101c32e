# Z2280: After an accepted loss whose slot is spent again, a shop's later invoices are held, and never expire

> 2027-01-09, `ca34c403`. Rank 2. **Open.**

A model found it, as a tester of real processes.

**How it showed.** Validators give up the shop's latest payment, and its payer uses the slot again.

**The cause.** The fix of Z2142 brought it. By reading, `Proof::end` forgets a lost payment once a rival settles its slot.

That fix stays, since to expire a paid invoice was worse. [Its script](../../check/open-bugs/services/z2280_no_invoice_expires_after_a_loss.py) is run by hand. CI has no test of it.
