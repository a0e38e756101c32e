# F32: `cancel` and a late payment split the votes

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A payment of 60.00 timed out. It reaches another gateway just as `cancel` sends its rival. Neither wins. The shop has nothing, and the payer's 60.00 is held.
`cancel` rightly exits with 75, at every try. This is as the wallet's guide admits.

**Promise.** D46 and D152, which say that a wallet never signs twice for a slot.

**Cause.** `crates/wallet-rules/src/call_off.rs:79`, by design.

**Repeats.** 3 of 3 runs. **Control.** With no late payment, it is cancelled, and nothing is held.

**The tester's idea for a fix.** Mend those two promises, and `docs/python.md`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f32_cancel_races_its_payment.py) shows it. CI does not play that.
