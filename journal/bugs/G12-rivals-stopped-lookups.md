# G12: One client with no money kept everyone from fetching receipts

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

It sent 1,000 rivals of its own transfers a second. Another client asked for a receipt 15 times, and got none.

## The cause

Each rival began a lookup that bypassed the queue in which clients take turns. So did every lookup that the pool asked for, which two clients could provoke by feigning replays.

## The fix

Rivals wait with clients' other calls. The pool's lookups wait by client too, and the two kinds take turns.

## What it cost

Nothing.

## Tests

`one_client_that_sends_rivals_does_not_keep_others_from_their_receipts` and `clients_that_feign_replays_do_not_keep_others_from_their_receipts`, in `gateway-rules/tests/gateway/starving.rs`, failed once lookups were first come, first served again.

## The independent attack

Outside testing's own test passes unchanged. No new attack was tried.
