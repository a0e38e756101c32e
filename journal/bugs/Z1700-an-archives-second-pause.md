# Z1700: An archive's second short pause within an hour makes a receipt `receipt_expired`

> 2027-01-09, `d4ce3c25`. Rank 2. **Partly fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. Only an archive kept a receipt. It paused for a second during a lookup, which got 200. When it did so again 61 s later, the lookup got 410.

## The cause

[Z1003's fix](Z1003-a-pause-of-one-second-at.md) gives each slot one minute of patience in an hour. That minute ran on after the archive had answered.

## The fix

A lookup that finds the receipt forgets the doubt. A liar gains nothing by that, since the asker then has the receipt. If the first pause outlasts the lookup, and nobody asks again until the next, the minute is still spent. That is part of what is left of Z1003.

## What it cost

Nothing.

## Tests

`an_archive_that_has_shown_the_receipt_is_waited_for_anew` in `gateway-rules/tests/gateway/lookups.rs`.
