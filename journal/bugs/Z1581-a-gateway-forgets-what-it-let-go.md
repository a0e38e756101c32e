# Z1581: A gateway that restarts, or lets many transfers go, forgets one that is locked

> 2027-01-09, `d4ce3c25`. Rank 2. **Open.**

## How it showed

The model that fixed [E2](E2-retry-frees-a-locked-slot.md) noted it. A gateway restarts during an outage, or lets go of 65,536 more transfers. It then forwards another device's rival of one that some validators have locked, and the votes can split.

## The cause

What a gateway has let go is only in its memory, which is bounded.

## The fix

There is none, and none was built. A log on disk would put a sync before every batch. To ask the validators for their locks first would add a round trip to every payment, or to a whole backlog if it were done only after outages. Neither helps a wallet whose devices use two gateways at once.

## What it cost

Nothing.

## Tests

In `gateway-rules/tests/gateway/rivals.rs`, `a_restart_does_not_free_the_slot` is expected to fail, and `a_full_memory_forgets…` shows the bound.
