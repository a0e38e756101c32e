# G9: A wallet's hostile first gateway blocked its payment at every honest one

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

That gateway gave the others the wallet's new transfer, with old ones ahead of it. The payment was still pending after 120 s. In a backlog it could also take all 32 requests that may wait for a transfer. A first fix still cost a round trip for each old transfer (Y7).

## The cause

Replays were told apart only by who had submitted the newest transfer, and a receipt did not stop older transfers coming again.

## The fix

- No transfer is pooled below one that has had its receipt.
- A sender is *contested* once a second client waits for one of its transfers, or its receipts skip a slot. With each run the gateway then looks up eight of the places where the replays may end, and narrows the search. So the order in which things come does not matter, and it works at a sibling's home too.
- Whoever takes a sender over gets one of the 32 places.

## What it cost

A client that asks again for scattered old transfers may be told `pending` for the earlier ones, and gets them by lookups when it asks again.

## Tests

These failed with the fix taken out. In `gateway-rules/tests/gateway/starving.rs`: `a_hostile_first_gateway_cannot_hold_up_a_payment_at_the_second_with_replays`, `a_busy_wallets_old_transfers_do_not_cost_it_a_round_trip_each` (80 s), `a_busy_wallets_old_transfers_do_not_hold_it_up_at_its_home` (40 s) and `a_wallet_can_take_its_transfer_back_however_many_requests_wait_for_it`.
On real processes: `a_hostile_first_gateway_costs_a_payment_five_seconds`, in `cli/tests/gateway/exhaustion.rs`.

## The independent attack

Outside testing's own four tests pass unchanged, one of them on real processes. No new attack was tried.
