# Z1580: A lookup said `not_found` of a confirmed transfer

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Eight lookups by slot got `not_found` for a transfer whose receipt a client held. One came 17 s late, after every validator had rebooted.

## The cause

A voter that had not seen the certificate said that the slot was unsettled. And a gateway counted up to `f` who had settled it, and kept no receipt, towards that quorum. The record has no validator's replies, so these causes come from the code.

## The fix

A validator says `Busy` while it has the transfer parked, or has a lock there that it is finishing. Older gateways already ask again after that. `not_found` takes a quorum that all say unsettled, which has an honest voter of any receipt.

A frozen account is called unsettled after [its first try](Z1016-after-an-outage-reads-miss-a.md), so a withheld certificate of a split vote is still not found. That is [the limit on reads](../../docs/design.md#the-limit-on-reads).

## What it cost

A lookup of a locked slot waits for it to settle, and gets 503 after 5 s. A rival for that slot then gets `pending`, and is still not forwarded.

## Tests

`a_voter_does_not_call_a_slot_unsettled_while_its_lock_may_be_certified` in `sim/tests/traps/stuck.rs`.
