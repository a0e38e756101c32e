# Z1801: A feed calls a sum `missing`, and then shows every payment of it

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. Three validators pruned five payments while a subscriber's gateway was paused, and the archive was paused for 8 s as that returned. The subscriber got `missing: 5000`, and 3 s later all five.

## The cause

`missing` needed only `f + 1` feeds that had been read.

## The fix

It needs them all. Otherwise the event has only `gap`.

## What it cost

While a validator is silent, a gateway calls no loss `missing`.

## Tests

`nothing_is_called_missing_while_an_archive_may_yet_show_it` in `gateway-rules/tests/gateway/feed.rs`.
