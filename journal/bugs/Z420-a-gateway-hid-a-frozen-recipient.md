# Z420: One gateway could hide that a recipient was frozen

> 2027-01-08, `f2658f26`. **Fixed.**

## The cause

`Client::freeze` made a quorum read only if the first gateway to answer said that the account was contested. So behind one liar, the command and the merchant service paid with no warning.
TypeScript always read, but a silent gateway could use up its time, and it then forgot what another had shown.

## The fix

Rust now begins with the quorum read, in place of that question, so a payment has no more round trips. It asks every gateway within one hedge, and the command waits up to 3 s, as the service does. TypeScript keeps what was shown.

To ask every gateway for its word would have made each payment wait for the slowest, and each gateway asks all the validators. That was not built.

## What it costs, and what is left

Each payment, and each withdrawal, verifies one more read. That was not measured. A wallet's payment still goes ahead if no quorum answers in time, since strangers can slow the reads of any account.
The merchant service takes such a payout, and signs it only once a quorum has answered. Other payouts pass it meanwhile. [`guards.rs`](../../crates/merchant/tests/service/guards.rs) tests that.

## Tests

`a_gateway_cannot_hide_that_an_account_is_frozen`, in [`hostile_gateways.rs`](../../crates/cli/tests/hostile_gateways.rs). There, `a_command_waits_for_no_read_that_it_can_do_without` now answers neither read until it has both.
