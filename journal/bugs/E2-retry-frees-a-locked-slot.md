# E2: A retry made a gateway forget a locked transfer, and it forwarded a rival

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Two of four validators locked a payment, and the others went down. The gateway let it go after 30 s. Its wallet sent it again and hung up. The gateway then forwarded another device's transfer for that slot, and the votes split.

## The cause

Whether validators might hold a transfer was worked out from three things that were each reset for reasons of their own: a flag on its sender, the sender's last refusal, and an entry that a retry ended. The entry was also never made for a transfer that had gone through a sibling. And it expired during an outage, when validators cannot finish anything.

## The fix

Each transfer has [one count](../../crates/gateway-rules/src/pool/sendings.rs) of the times that it has left, which only a quorum's refusal lowers. The count goes with the transfer out of the pool, and back in. Every way out of the pool without a receipt reads it. The memory's clock was made to stand still while no quorum served. That was [not enough](Z1062-rival-after-a-partition.md), and the clock is gone.

At first a refusal cancelled only its own sending. An unfunded transfer whose client had once hung up was then `pending` for as long as it was retried, which an existing test caught. A validator that has locked a transfer never later finds it unfunded, so that refusal now cancels the earlier sendings too. A refusal for a gap does not: a validator gives it for a run that it has locked.

The one rival that is let through is the one that a `conflict` has told the client to send.

## What it cost

Eight bytes for each pooled transfer. A transfer that was passed to a sibling and withdrawn keeps its slot, even if the sibling never sent it.

The memory holds 65,536 transfers, and a restart of the gateway loses it. Up to `f` validators that were silent while a quorum refused a transfer may still come to hold it.

## Tests

In `rivals.rs`: `a_retry_that_hangs_up_does_not_free_the_slot`, `a_long_outage_does_not_free_the_slot` and `a_transfer_that_went_through_a_sibling_keeps_its_slot_once_passing_has_ended`. `a_siblings_refusal_is_not_applied_to_a_rival` expected the rival to be pooled, and now expects `conflict`.
