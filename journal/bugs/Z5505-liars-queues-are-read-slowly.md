# Z5505: Liars' queues are still read minutes after an attack, though no payment waits

> 2027-01-10, `6b8a55a2`. Rank 3. **Partly fixed.**

**Found by** a model that measured the limits of 0.3.0.

**How it showed.** Among 22, with seven liars and `--abuse direct`, a validator still read 16,000 transfers a second from liars 18 to 28 s after the load, and 49 a second settled. So the ledgers could not be compared.

**The cause.** Liars are read only as their debts allow, and each has up to 8 MB queued for each peer. Among 100 that is about two minutes (argued). Their hand-overs hold hostile transfers, which were locked and finished however old the batch was.

**The fix.** A hand-over of over 16 transfers is dropped if it is over 10 s old, since an honest holder has tried again by then. The run among 22 was not repeated.

**The cost.** A holder whose clock is over 10 s slow gets only its first 16 transfers through in each period.

**What is left.** The queues are still read, within the liars' debts. Their requests for votes count for a minute, and a liar can always send a signed transfer under a new date. So the lab still kills them.

**The test** is `a_hand_over_that_waited_in_a_liars_queue_settles_nothing`, in `sim/tests/traps/finishing_share.rs`. It fails without the fix.
