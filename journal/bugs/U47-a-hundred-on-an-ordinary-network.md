# U47: among 100 validators, payments took over a second while a gateway hung

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. One run of three had a p99 of 1,098 ms in its worst ten seconds. With 1% of packets lost, the p99 was 463 to 524 ms, against our aim of 400.

## The cause

It is not known. All 100 ran on one machine, which was 66 to 80% busy.

## The fix

None was tried.

## What it cost

Nothing.

## Tests

[The emulator](../runs/figures-before-0.3.0.md#on-an-ordinary-network), by hand.
