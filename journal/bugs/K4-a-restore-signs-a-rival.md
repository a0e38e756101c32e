# K4: A wallet that lost its folder, and a hostile gateway, freeze an honest account

> 2027-01-02, `b8e0309`. **Partly fixed.**

## How it showed
In outside testing, a gateway sat on a payment. The wallet lost its folder, was restored, and paid something else. The gateway showed each transfer to half of the validators, and the account froze.

## The cause
A restored wallet can find only what a validator has locked, or a gateway chooses to show.

No wallet can mend that wholly. Compare a lost wallet that signed nothing for its next slot with one whose transfer only a hostile gateway holds. Every honest party has seen the same in both,
so the restored wallet must act alike in both. If it never signs, an ordinary restore is useless. If it signs, there are two transfers for the slot. Only a way to unfreeze an account would make that harmless, and that takes consensus.

## The fix
`lantern wallet restore` marks its folder. Until that folder has signed something, `pay`, `payout` and `stake` first finish what the gateways show, and then speak straight to the validators.
So the gateway is not given the second transfer, and the slot is certified a round trip later.

It can still guess the moment, and send its own to some validators just then. A lying validator can pass the second on to it. And nothing changes for the SDKs or the browser wallet, which cannot speak to validators,
for a copy of an old folder, or for a machine that cannot reach them, where the command warns and uses the gateways.

## What it cost
A restored wallet's first payment takes a few more reads, and a third of the timeout more if the validators are out of reach.

## Tests
`a_gateway_that_sits_on_a_lost_wallets_transfer_is_not_given_its_rival`, in `cli/tests/hostile_gateways.rs`.
`a_restored_wallet_signs_no_rival_of_a_transfer_that_a_gateway_sits_on`, in `client/tests/sdk/wallet.rs`, shows what is left, and is expected to fail.

## The independent attack
A wallet's only gateway answered one read with nonsense. The command then gave up on the validators without a warning, and sent its first transfer to that gateway. It now goes to the validators whatever the gateways do.
`a_gateway_cannot_get_a_restored_wallets_first_transfer_by_failing_a_read` failed before that change.

By reading, a first payment that stays pending is sent again through the gateways. The race for the slot was not attacked.
