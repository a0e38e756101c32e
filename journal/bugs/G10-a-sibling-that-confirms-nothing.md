# G10: A sibling that could confirm nothing stopped its share of all wallets

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

A gateway had links to a quorum, of which `f` were silent liars. Healthy siblings passed it their senders, and 11 of 20 wallets got no receipt.

## The cause

A gateway stayed a home for as long as it had those links. A first fix, in which it judged itself, could be both turned on a healthy gateway and got round (Y8). A second took senders back only without a backlog, which anyone can make.

## The fix

The gateway that passed a sender judges. It takes the sender back once that has waited 5 s longer than it would have in its own queue.

## What it cost

Those wallets wait 5 to 10 s more. In a backlog, a gateway with siblings looks over its pool every 5 s, which by the older measure of such a pass is up to 2% of its thread. That was not measured at full size. A copy that is taken back may be voted on twice.

## Tests

In `gateway-rules/tests/gateway/starving.rs`, scripted: `a_sibling_that_can_confirm_nothing_does_not_stay_a_home`, `a_sibling_that_confirms_almost_nothing_does_not_stay_a_home`, and the same with a flood and with a crowd at the healthy gateway. Each paid 9 of 20 with the fix taken out.

## The independent attack

Outside testing's own three tests pass unchanged. A sick home with a small, full queue stopped nobody either.

**A wallet that hung up and tried again within 5 s was never taken back,** since each try started afresh. The gateway now remembers since when a withdrawn slot had waited at its home.
`wallets_that_hang_up_and_try_again_do_not_stay_at_a_sibling_that_confirms_nothing` paid 9 of 20 before that. A second reviewing model broke that with wallets that rest between their tries, which is [Z31](Z31-a-wallet-that-rests.md).

It was also run once on real processes: four validators, of which one never voted, and a sibling that could not reach another and was sent up to 4,000 transfers a second. Twenty wallets of each kind had 25 s at the healthy gateway.

| Wallets paid | `8fbde3f` | The first fix | Now |
|---|---|---|---|
| That wait | 12 | 20 | 20, within 6 s |
| That hang up after 3 s | 10 | 9 | 20, within 6 s |
