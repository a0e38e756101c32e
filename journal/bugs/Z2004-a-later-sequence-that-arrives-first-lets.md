# Z2004: A later sequence that arrives first lets a rival past a restarted gateway's check, and the account freezes

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing [Z1581's fix](Z1581-a-gateway-forgets-what-it-let-go.md). Validators were split two and two, and sequence 0 was locked on one side. The gateway restarted, and reached all four.
Another device's sequence 1 came 10 to 310 ms before its rival for sequence 0. In two runs, 5 and 8 of 16 accounts froze.

## The cause

One denial cleared the whole sender, and so did a run that was out for votes.

## The fix

A denial clears only its own slot and later ones. Before any run or repeat, the first transfer that has been in no batch, and is not cleared, is looked up.

## What it cost

While a gateway is wary, a sender whose transfers come out of order takes a further lookup for each that goes to the front.

## Tests

`after_a_restart_a_later_sequence_does_not_clear_an_earlier_slot` in `gateway-rules/tests/gateway/rivals.rs`.
