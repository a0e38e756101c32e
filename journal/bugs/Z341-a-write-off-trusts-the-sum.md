# Z341: A write-off confirms a payout whose rival had the same amount

> 2027-01-08, `635bbfac`. **Fixed.**

## The cause

It is what is left of [Z340](Z340-paid-without-a-receipt.md). With the receipt gone, a quorum gives only the sum that the account has sent. A rival of the same amount, which the books never saw, leaves the same sum.

The same guess was made in four more places:

- If the sums differed, signed payouts went back for approval, where the key that asked could cancel them, and so hear "never sent".
- A signed `discovered` or `upkeep` payout was cancelled outright.
- A send log's signature for a slot that was written off was replayed as confirmed.
- A write-off forgot the rivals in its slots, which freed any payout that one of them might have paid.

## The fix

A write-off counts the money, and decides no payout. Each stays `signed` and *in doubt*, until its receipt turns up or a second key vouches for it: see [`vouching.rs`](../../crates/merchant/src/books/vouching.rs).

| Option | Why it lost |
|---|---|
| A new status | Old programs would not know it. They already wait on `signed`, and cannot cancel it. |
| `awaiting_approval` | A program may cancel that, and refund a customer who was paid. |
| The recipient's credits read as proof | It gives a slot's place among a validator's recent transfers, and neither its recipient nor its reference. |
| Freeing a payout on a rival's late receipt | Whoever signed the rival may have paid it in another slot that was written off. |

Indexers hold the only lasting proof, so each start asks them again.

## What it costs

After a write-off, someone must vouch for up to 4,096 payouts, which takes five requests.

## Tests

[`pruned.rs`](../../crates/merchant/tests/service/pruned.rs), where `a_write_off_does_not_confirm_a_payout_whose_rival_had_the_same_amount` was expected to fail.
