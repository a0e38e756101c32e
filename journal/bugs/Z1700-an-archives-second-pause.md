# Z1700: An archive's second short pause within an hour makes a receipt `receipt_expired`

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. Only an archive kept a receipt. It paused for a second during a lookup, which got 200. When it did so again 61 s later, the lookup got 410.

## The cause

[Z1003's fix](Z1003-a-pause-of-one-second-at.md) gives each slot one minute of patience in an hour. That minute ran on after the archive had answered.

## The fix

The minute is gone. No answer is final until every validator has denied the receipt.

## What it cost

As Z1003.

## Tests

`an_archive_that_has_shown_the_receipt_is_waited_for_anew` and `no_answer_is_final_until_the_archive_has_given_its_own`, in `gateway-rules/tests/gateway/lookups.rs`.
