# Z55: A restore undoes a cancellation that came between two receipts

> 2027-01-02, `de1c05d`. **Fixed.**

## How it showed
Two payouts were signed as one run, and a transfer made by hand took the second slot. Gateways gave the winner's receipt, and held back that of the first slot. The second payout was cancelled meanwhile. After a restore, with the send log whole, it was sent.

## The cause
A cancellation outranks the signatures below the slot that it notes ([Z51](Z51-a-beaten-signature-outranks-a-cancellation.md)). It noted the first undecided slot, which was before the one that the payout had lost.

## The fix
It notes the slot after the last that is confirmed.

## What it cost
One more query for each cancellation.

## Tests
In `crates/merchant/tests/service/two_logs.rs`: `a_cancellation_outranks_a_signature_that_lost_its_slot_before…`, which failed before the fix on both databases.
