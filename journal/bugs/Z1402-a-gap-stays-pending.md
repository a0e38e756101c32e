# Z1402: After an outage, a transfer that lacked its predecessor stayed pending

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. Sequence 1 was sent with no sequence 0, during an outage. It was then `pending` at every try, and kept its slot, though no validator had ever locked it.

## The cause

The round with no quorum counted as a sending, and a refusal for a gap cancelled only its own.

## The fix

It cancels the earlier ones too, unless the transfer has gone in a run that began earlier, or through a sibling. To count every gap, as the tester proposed, would bring back [E3](E3-stale-insufficient-funds.md): a validator that has locked a whole run refuses its tail for a gap.

## What it cost

Four bytes for each pooled transfer.

## Tests

`after_an_outage_a_transfer_that_lacks_its_predecessor_is_told_so` in `gateway-rules/tests/gateway/rivals.rs`.
