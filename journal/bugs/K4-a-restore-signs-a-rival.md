# K4: A wallet that lost its folder, and a hostile gateway, freeze an honest account

> 2027-01-02, `835f58a`. **Partly fixed,** on a network that can thaw: see [the last section](#closed-by-thawing).

## How it showed
In outside testing, a gateway sat on a payment. The wallet lost its folder, was restored, and paid something else. The gateway showed each transfer to half of the validators, and the account froze.

## The cause
A restored wallet can find only what a validator has locked, or a gateway chooses to show.

## The fix
`lantern wallet restore` marks its folder. Until a transfer that it has signed is decided, `pay`, `payout`, `stake` and `finish` speak straight to the validators, after they have finished what the gateways show.
So the gateway is not given the second transfer, and the slot is certified a round trip later.

It can still guess the moment, and send its own to some validators just then. A lying validator can pass the second on to it. It may hold transfers for later slots too. And nothing changes for the SDKs or the browser wallet, which cannot speak to validators,
for a copy of an old folder, or for a machine that cannot reach them, where the command warns and uses the gateways.

## Why no wallet can mend the rest
Take two histories of an account whose next slot is `n`. In the first, the lost wallet signed nothing for `n`. In the second it signed `A`, and only an attacker holds that. A wallet can always be lost just after it first sends a transfer, and cannot know that the one who got it is honest.

1. The phrase, and the state of every honest party, are the same in both. The attacker can behave alike in both. So the restored wallet sees the same, and acts alike.
2. In the first it must at some time sign and send its user's payment `B` for `n`, or no restore is of any use. So it does in the second. It cannot sign `A` again in its place, since it does not know it.
3. `B` reaches the honest validators one by one. The attacker, who may delay messages, lets it reach just over half of them first, and gives `A` to the others.
4. Each locks the first that it sees, as it must in a history where the other does not exist. With the `f` liars silent, neither has a quorum, then or later.
5. No honest validator may change its vote. It cannot tell this from a history in which the liars voted in secret for its transfer, and someone holds the certificate.

A wallet that first left each transfer with a quorum would meet the same split at that step. So the cure must be in the protocol: a further round in which validators agree to give a slot up, which is [not built](../proposals/design-spending-past-a-contest.md).

The later slots are no different. A wallet could speak straight to the validators for all 4,096 that a lost payout may have held, but step 3 needs no gateway's help, so that would only change the odds.
We have not done it: nearly every restored wallet would then never use a gateway again.

## What it cost
A restored wallet's first payment takes a few more reads, and a third of the timeout if the validators are out of reach.

## Tests
`a_gateway_that_sits_on_a_lost_wallets_transfer_is_not_given_its_rival`, in `cli/tests/hostile_gateways.rs`.
`a_restored_wallet_signs_no_rival_of_a_transfer_that_a_gateway_sits_on`, in `client/tests/sdk/wallet.rs`, shows what is left, and is expected to fail.

## The independent attack
A wallet's only gateway answered one read with nonsense. The command then gave up on the validators without a warning, and sent its first transfer to that gateway. `a_gateway_cannot_get_a_restored_wallets_first_transfer_by_failing_a_read` failed before that was mended.

A first payment that stayed pending was sent again through the gateways. `a_gateway_is_not_given_a_restored_wallets_first_transfer_that_stayed_pending` failed before that was mended. The race for the slot was not attacked.

## Closed by thawing

2027-01-08. The wallet still signs the rival, as it must. If the two deadlock, it [opens a new lane](../decisions/a-wallet-that-thaws.md), which holds the larger of them and a reserve.
`lantern thaw --lost-device` rules the hidden transfer out beforehand. A network that was founded before lanes still freezes.
The test that was expected to fail is now `a_transfer_that_a_gateway_sits_on_costs_a_restored_wallet_no_more_than_its_amount`.
`where_no_account_can_thaw_a_transfer_that_a_gateway_sat_on_freezes_one_until_a_rival_wins` shows the older network: the wallet gives the proof, signs nothing more, and goes on if a rival wins.

That money may be held is still open. `a_rival_that_a_wallet_could_not_see_holds_no_money`, in `crates/client/tests/sdk/thawing.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof shows only that no wallet can avoid the split, and a ledger that credited the slot once might still let an honest owner pay the held money to its payee.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for rivals that the owner can afford.
