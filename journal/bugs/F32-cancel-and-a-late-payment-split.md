# F32: `cancel` and a late payment split the votes

> 2027-01-09, `619b9194`. Rank 2. **Open.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A payment of 60.00 timed out, and reached another gateway just as `cancel` sent its rival. Neither won, and the 60.00 was held. `cancel` rightly exited with 75.

**Cause.** A call-off is a second transfer for the slot.

**Fix.** There is none in the wallet, under today's protocol. The promises now say that `cancel` signs twice. To say "never", a wallet must get over `f` honest validators to refuse the payment for good. Whoever holds it can reach the others first. With `f` silent, neither side then has a quorum, and nobody can rule out a hidden certificate, as in [K4](K4-a-restore-signs-a-rival.md). An opening in place of the call-off meets the same race.

A second model checked this argument. It holds only for wallets under today's protocol, and does not show that no protocol could mend this. A call-off pays only its owner, so the owner could give the held money to the payee, if the ledger credited that slot once. That is a sketch, and is not built.

Since [Z3001](Z3001-a-cancel-jams-or-pays.md), the owner's wallet and any gateway that has seen the call-off never send the payment. The race now needs someone else to send it, at another gateway, within a round trip of the call-off.

That cannot be mended while a validator votes once for a slot. The payment's holder, acting alone, must get it paid. The owner, acting alone, must get it cancelled. If both always learnt one outcome, with `f` validators silent and no bound on delay, the two would have solved consensus.
So a mend must let the owner give way. A call-off would take two rounds. The first only asks validators to refuse the payment, and the owner may release them from that instead of beginning the second. That changes the voting rules, and is not built.

**Test.** `a_payment_that_races_its_call_off_is_paid_or_cancelled`, in `crates/client/tests/sdk/cancelling.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof shows only that no wallet can avoid the split, and a ledger that credited the slot once might still let an honest owner pay the held money to its payee.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [refused it for this bug](../runs/checking-the-proofs-again.md#refused).
