# A13: A process that had given way kept its callers, so neither process voted

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A paused validator was replaced by a standby at its second address. It resumed, and gave way. Gateways stayed connected to it, and the standby got no batch.

## The cause

Giving way parked only the thread of the rules. The listener still proved the key, and sent heartbeats.

## The fix

It closes its callers' connections, and drops new ones before their handshakes. A process that is cut off from its anchor never learns that it was replaced, and would keep its callers in the same way. So it does the same after 10 s, until the anchor answers.

## What it cost

After a longer outage of the anchor, callers must dial again. Meanwhile peers cannot fetch entries from that validator.

## Tests

`a_process_that_has_given_way_turns_its_callers_away` and `a_process_turns_its_callers_away_while_it_is_long_without_its_anchor`.
