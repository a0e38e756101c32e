# Z639: Liars of two committees could hide a payment from a subscriber

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

A gateway kept places and vouches by seat. A retired liar's vouch added up with a new liar's, and so did that of an honest newcomer whose feed was read from its lying predecessor's place. The payment was written off, with no gap.

## The fix

A newcomer's feed is read from its start, audits begin afresh, and a cursor names its committee. The cost: until its next audit, a subscriber has no sums with which to disprove a gap.

## Tests

`liars_of_two_committees_cannot_hide_a_payment_together`.
