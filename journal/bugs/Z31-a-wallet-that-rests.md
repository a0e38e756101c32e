# Z31: A wallet that rested between its tries stayed at a sick sibling

> 2027-01-02, `41281c3`. **Fixed.**

## How it showed

In an attack on [G10](G10-a-sibling-that-confirms-nothing.md)'s fix, 50 wallets each tried for 3 s and rested for 2, at a healthy gateway with a backlog. Its sibling confirmed nothing. After 25 s, 12 had no receipt.

## The cause

In a backlog the gateway looks for senders to take back every 5 s. Those wallets were resting each time.

## The fix

A sender is also judged when it comes back, and stays here if it is overdue at its home. The gateway remembers at least the last 65,536 slots that were withdrawn from each sibling, however long ago.
A wallet starts afresh only if more than that are withdrawn during its rest.

## What it cost

Two lookups for each new sender that has a home elsewhere. The memory, about 15 MB for each sibling at most, is no longer freed after a backlog. A copy that comes back after any rest may be voted on twice.

## Tests

`wallets_that_rest_between_tries_do_not_stay_at_a_sibling_that_confirms_nothing`, in `gateway-rules/tests/gateway/starving.rs`, paid 38 of 50 before the fix. `wallets_that_rest_for_long_do_not_stay_at_a_sibling_that_confirms_nothing` has a rest of 20 s.

## The independent attack

The same 50 wallets were given other rhythms, for 55 s. All were paid with tries of 1 to 5 s and rests of 1 to 10 s. With tries of 3 s and rests of 20 s only 25 were, since a slot was then forgotten after 8 to 16 s.
Such a wallet would never have been paid while the fault lasted, which breaks P5. So time alone now drops no slot.

An independent model then brought a withdrawn slot back after 17 s and after 120 s, at a gateway that was cut off. An unfunded transfer got its true refusal, and not `pending`, and its sound rival was then confirmed once.
That is `an_old_withdrawal_neither_hides_a_refusal_nor_keeps_a_transfer_from_its_home`, in `gateway-rules/tests/gateway/siblings.rs`. By reading, an old entry only decides where a sender waits, and changes no answer.
