# Z4620: A wallet that spares its read takes another device's receipt for its own

> 2027-01-10, `5e0e1951`. Rank 2. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-the-new-rules.md).

## How it showed

Two devices each reported a payment under an id of its own, and the payee got one. They had signed the same bytes for one slot.

1. The phone calls `prepare`. The laptop pays January's rent, with the tenant's reference. Within an eighth of the timeout, the phone is asked for February's. Nobody lies.
2. Each pays a named row of 20 through `in_order`, which adds no nonce, and a gateway gives the second a false glance.

## The cause

Only a payment that is [told by its bytes](../decisions/paying-with-no-read.md#what-a-false-glance-can-do) may spare its read. That was asked before a glance, and not before a read that was made ahead. And the question had its own copy of the rule for nonces, which left out lists in order.

## The fix

It is asked before both, and shares one function with the signer. A deposit still uses a read that was made ahead, since it follows a marker.

**The cost.** In Rust, a payment whose reference is neither its order nor its stamp reads after the tap, even if prepared. TypeScript has no twin: there a reference is an order, or else follows a marker.

## Tests

`nor_does_it_after_a_read_that_was_made_ahead` and `nor_does_a_row_that_is_signed_with_no_nonce`, in [`ahead.rs`](../../crates/client/tests/sdk/ahead.rs). Both failed before the fix.
