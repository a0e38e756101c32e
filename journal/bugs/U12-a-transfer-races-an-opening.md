# U12: a gateway races an opening with a transfer that it kept

> 2027-01-09, `619b9194`. Rank 2. **Open.**

**Found by** a model, which read what the documents of `619b9194` admitted.

**How it showed.** That amount and a reserve are held.

**Cause.** The wallet cannot see the kept transfer, so it chooses the base that it would without it. The gateway lets half of the honest validators lock the transfer first. They must refuse that base, since they cannot rule out a hidden certificate. A base that is high enough for any hidden transfer would leave the whole balance behind.

**Fix.** None, in a wallet under today's protocol.

**Test.** `an_opening_rules_out_a_transfer_that_races_it`, in `crates/client/tests/sdk/thawing.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof shows only that no wallet can avoid the split, and a ledger that credited the slot once might still let an honest owner pay the held money to its payee.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for rivals that the owner can afford.
