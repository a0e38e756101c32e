# Z1010: A cut-off gateway keeps senders at a home that confirms nothing

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Of three siblings, one was cut off, and one's clock was 5 s fast. Seven of 20 senders at the first had no receipt in 60 s.

## The cause

The second had its links, so it counted as a home.

## The fix

[Z1014's](Z1014-a-gateway-that-knows-it-has.md): a gateway for which no quorum can vote says so, and is no home.

## What it cost

Nothing more.

## Tests

`a_gateway_with_a_quorum_of_links_and_not_of_voters_pays_through_its_sibling` in `gateway-rules/tests/gateway/cut_off.rs`. It has two gateways. The tester's script has three, and no longer shows the bug.
