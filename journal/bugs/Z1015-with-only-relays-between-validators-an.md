# Z1015: With only relays between validators, an abandoned transfer is never finished unasked

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Validators reached only the gateway, which confirmed 343 payments in a minute. A transfer that one had locked was still open after that.

## The cause

A gateway offered a relay only when its own batch or read was held up.

## The fix

It also offers one to each validator whose status shows open locks, and too few peers for a quorum.

## What it cost

While validators are apart, one that holds a frozen account's lock keeps a relay open, within the usual limit of bytes.

## Tests

`a_validator_that_holds_locks_and_reaches_too_few_peers_is_offered_a_relay` in `gateway-rules/tests/gateway/cut_off.rs`.
