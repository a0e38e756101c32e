# F7: A restored wallet cannot pay on a machine whose clock is wrong

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** With a clock 20 s fast, every payment of a restored wallet stayed pending, and nothing named the clock.

**Cause.** Its first payment goes through a gateway of its own, which dates batches by that clock.

**Fix.** That gateway knows how far each validator's clock is from its own. If over `f` are too far, the command says that the clock is wrong, and uses the listed gateways. It first waits until a quorum has told the time. At first it did not, and on four busy cores its test failed in 4 runs of 48. It then passed all 48.

**Cost.** On such a machine the first payment is shown to a gateway, as where validators are out of reach.

**Test.** `a_restored_wallet_pays_on_a_machine_whose_clock_is_wrong`, in `crates/cli/tests/restoring.rs`.
