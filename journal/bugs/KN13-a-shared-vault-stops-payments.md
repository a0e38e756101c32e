# KN13: An outage of a vault that over `f` validators share stops payments once they are full

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

A validator prunes nothing that it has not copied. A tester later saw payments resume within 8 s of such a vault's return.

## What was tried

**Prune without waiting for the vault.** That was built, and run on real processes. The validator then never stops for its vault, and `a_validator_whose_vault_stays_away_stops_voting_and_loses_no_receipt` fails there. What it prunes meanwhile reaches no vault, and a receipt cannot be made again. So it was dropped.

To keep the backlog as parcels, which lack the senders' signatures, would only put the halt off. That was not built.

## A proof, for a second reader

While the vault is away, each new payment's receipt must be kept by those that promised to copy it, since the others may prune, or lie. Its payer chooses its reference freely, so it takes at least that many bytes. Their disks are finite, so in a long enough outage they must refuse a payment or lose a receipt. If they are over `f`, the rest are no quorum.

It leaves out a validator that goes on voting, and gives receipts up. That is the operator's choice, with `vault = "none"`. It also proves no length of time.

## Tests

`payments_outlast_a_vault_that_two_validators_share`, in [`over_budget.rs`](../../crates/sim/tests/traps/over_budget.rs), is expected to fail. It also shows that payments resume with the vault.

**A later reader,** which is a model, refused this as a limit. The backlog could be split among validators, or copied to another vault.
