# F30: A slow gateway hides a frozen recipient

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** On a network that cannot thaw, a slow gateway let `lantern pay` pay a frozen recipient with no warning. Python never asked.

**Cause.** No answer was taken for "not frozen".

**Fix.** Where accounts cannot thaw, the command and Python's `pay` and `pay_link` wait for a quorum, and sign nothing without one. Elsewhere the command warns that it could not check.

**Cost.** On such a network, strangers who slow an account's reads delay payments to it, and Python takes one more round trip. Lists are not checked.

**Test.** `where_no_account_can_thaw_a_recipient_that_cannot_be_checked_is_not_paid`, in `crates/cli/tests/hostile_gateways.rs`.
