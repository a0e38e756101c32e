# F9: With two payments pending, the wallet signs one that the account cannot afford

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Two small payments have timed out. Another device spends 90.00 of 100.00. The folder is asked to pay 50.00. Its own quorum read shows 10.00, but it signs.
That transfer blocks every later payment, even 0.50. It goes through after the next credit.

**Promise.** D52, and rule 3 of "What any wallet must do": check before you sign.

**Cause.** `crates/client/src/wallet/sync.rs:76` trusts the folder's tally whenever it is ahead of the read. The tally does not count the transfer that beat a pending row.

**Repeats.** 3 of 3 runs. **Control.** With one payment pending, it is refused with `insufficient_funds`.

**The tester's idea for a fix.** Take the read's `debited`, plus the rows from its `next` on, if that is more than the tally.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f9_unfunded_payment_is_signed.py) shows it.
