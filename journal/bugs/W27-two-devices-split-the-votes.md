# W27: two honest devices split the votes, and money is held

> 2027-01-09, `619b9194`. Rank 2. **Open.**

**Found by** a model, which read what the documents of `619b9194` admitted.

**How it showed.** Two devices with one key pay at once, through different gateways. The larger payment may be held for ever.

**Cause.** Neither can tell this from a history in which the other does not exist, so each must sign. Nor can it tell a shared gateway that is cut off from one that is dead, so it must at last use another. Each transfer may then reach half of the honest validators first. With `f` silent, steps 4 and 5 of [K4](K4-a-restore-signs-a-rival.md) follow.

**Fix.** None. That argument is for wallets under today's protocol. It does not cover the default of near gateways, which makes the race possible with no fault. One order of gateways for every region would narrow it, for a longer round trip. Signers now use that [once they have seen another copy](Z3307-two-regions-two-gateways.md).

**Test.** `a_rival_that_a_wallet_could_not_see_holds_no_money`, in `crates/client/tests/sdk/thawing.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof shows only that no wallet can avoid the split, and a ledger that credited the slot once might still let an honest owner pay the held money to its payee.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for rivals that the owner can afford.
