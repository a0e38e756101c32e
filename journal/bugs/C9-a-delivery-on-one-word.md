# C9: One lying gateway makes `deliver` succeed

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
`lantern deliver` exited with 0 while every validator was dead.

## The cause
Both SDKs took the first gateway's word.

## The fix
They go on from gateway to gateway until a quorum read counts the slot. If gateways only say that the receipt is parked, Rust returns `Parked`, so that the merchant service still answers for a payment that it has recorded, and the command exits with 3. TypeScript throws `unreachable`.

## What it cost
A read for each delivery.

## Tests
`a_delivery_is_not_left_to_one_gateways_word`, in `cli/tests/hostile_gateways.rs`; `a_delivery_goes_on_until_a_read_counts_it`, in `client/tests/sdk/client.rs`; `hostile.test.ts`. Outside testing's case failed before the fix, and passed after it.

## The independent attack
With a gateway's word believed again, `a_delivery_goes_on_until_a_read_counts_it` failed. Nothing else was tried.
