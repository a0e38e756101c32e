# Z2015: One approved withdrawal of less than the reserve stops all of an exchange's payouts

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

With two validators paused, 4.99 to a new account (the reserve is 5.00) is taken. The day's limit is used up, so it is `awaiting_approval`, and its `problem` names only the limit.
Approved after the outage, it is signed, and validators refuse it (`RecipientUnopened`). It cannot be cancelled. A later payout was still `unsigned` after 45 s, with no `problem`, and the treasury said `signing`.
By reading, that lasts until someone else opens that account.

- **Promise:** R1, B7; exchanges.md, "If it then proves too little to open a new account, it stays so until that is opened, or you cancel it".
- **Cause:** `PayoutWrite::open` overwrites the problem `UNVETTED` with the limit's reason, and `approve` clears that. So nothing ever reads the recipient. By reading, the check for a frozen one is lost too.
- **Before:** does not show it; it answers 503. **Control:** `CONTROL=1` has no pause, and gets 400.

The fix of Z1823 was undone, so such a withdrawal is refused again.

**Test.** `no_approval_sends_a_withdrawal_that_is_too_little_to_open_its_account`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs). It fails with that fix put back.
