# Z65: A slow mutation on ClickHouse hides transfers from a statement

> 2027-01-02, `15d4b1c`. **Fixed.**

## How it showed

A stray `ALTER TABLE keys UPDATE` took six seconds over one part, and had another still to do. The indexer surveyed its database at once, and found it sound. Then a statement had status 200, and lacked its one transfer.

## The cause

[The stock](Z61-damage-that-is-not-yet-found.md) changed only when a mutation began or ended. But a mutation replaces one part at a time, and on a large table it outlasts the survey.

## The fix

The stock also changes with the number of parts that mutations have yet to do.

## What it cost

An operator's long mutation can cause a survey after each part.

## Tests

`a_mutation_that_is_still_under_way_hides_nothing_from_a_statement`. Without the fix it failed five times of six: the scrub can come first.

## The independent attack

It found [Z83](Z83-a-killed-mutation.md): a mutation that is killed left no trace in the stock.
