# F7: A restored wallet cannot pay on a machine whose clock is wrong

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** The machine's clock is 20 s fast. A wallet that was restored from its phrase signs, and exits with 75. `finish` and every repeat do the same, though `--gateway` names a healthy gateway.
No message mentions the clock. It was also seen at 2 minutes and 1 hour, fast or slow. A new machine is the usual place for both a restore and a wrong clock.

**Promise.** B7 and P5: an honest sender that reaches a quorum is confirmed in time.

**Cause.** `crates/cli/src/options.rs:229` sends the first payment through a gateway of its own if a read works. That gateway dates its batches by the wallet's clock, so validators refuse them. Reads need no clock. Nothing falls back.

**Repeats.** 3 of 3 runs. **Control.** The first folder pays with the same wrong clock. A restored one pays with a right clock.

**The tester's idea for a fix.** Use the gateways if validators refuse the batch for its date, or date it by the validators' clocks. Say that the clock is wrong.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f7_restored_wallet_wrong_clock.py) shows it.
