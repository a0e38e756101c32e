# Z7623: With a screen, a deposit makes the shop say for good that money may be missing

> 2027-01-10, `7632d766`. Rank 2. **Fixed.**

**Found by** a model, as a tester. 0.3.0 has it too.

**How it showed.** The account had an opening balance that no feed shows. A customer deposited while the shop was down, and validators restarted. `may_be_missing` kept that sum, `/health` failed, and an unpaid invoice was held.

**The cause.** A payment that names a newer deposit link cannot be in the opening balance. Two places told that by its `customer`, which is empty until the screen has allowed it.

**The fix.** Both go by its `depositor`. It costs nothing. A sum that was already noted stays until it is given up.

**Tested by** `a_deposit_that_waits_for_the_screen_raises_no_doubt`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs), which failed without the fix.
