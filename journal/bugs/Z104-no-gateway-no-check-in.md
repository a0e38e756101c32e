# Z104: An instance that reaches no gateway holds up the one that does

> 2027-01-02, `3db07e5`. **Fixed.**

## How it showed
One instance was cut off from the gateways, and had no callers. The other stalled for two seconds, and [awaited it](M2-restores-that-wait-for-nobody.md). Nothing was signed from then on, although both were running.

## The cause
An instance found that it was awaited only when it next wrote, and one without a gateway has no heartbeat.

## The fix
Its watch looks every two seconds whether it is awaited (`books/absences.rs`).

## What it cost
Three small queries every two seconds, on PostgreSQL. A payout waits for none of them.

## Tests
`an_instance_that_reaches_no_gateway_still_checks_in`, in `crates/merchant/tests/service/machines.rs`, was still waiting after 30 s with the fix taken out.

## The independent attack
It was only read, and nothing was found.
The bug was found by running the service's tests while their process was stopped again and again.
