# Z1062: After a partition, a gateway forgot locked transfers and forwarded their rivals

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of the fix of [E2](E2-retry-frees-a-locked-slot.md). `619b9194` has it too. Two of four validators locked 20 payments in a partition, and the wallets hung up. The gateway's links healed, and those between the pairs did not. 45 s later the gateway forwarded other devices' transfers for those slots, and all 20 accounts froze.

## The cause

The gateway forgot a transfer once a quorum had served it for `max_hold_ms`, on the premise that validators would have finished the transfer by then. But validators that answer a gateway may not reach each other, or may be full. A lock does not expire.

## The fix

The timer is deleted, with its count of outages. [The memory](../../crates/gateway-rules/src/pool/doubts.rs) gives a transfer up only when a quorum refuses it, or to make room. It will now often be full, so a transfer that is let go again counts as the newest.

## What it cost

The memory, of about 20 MB when full, no longer empties. A client cannot wait a transfer out: it must send the one that `conflict` hands it. The rules now use `hashlink`, which the project already built.

The bound is as it was. A gateway forgets a transfer after letting 65,536 others go, or when it restarts.

## Tests

In `rivals.rs`: `time_does_not_free_the_slot` and `a_full_memory_forgets_the_transfer_that_was_let_go_longest_ago`. They replace `a_transfer_that_was_let_go_keeps_its_slot_only_for_a_while`, which required this bug.
