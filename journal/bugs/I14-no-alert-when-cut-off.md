# I14: No alert fires while an indexer is cut off

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

An indexer that reached no validator reported 0 for every gauge that had a rule.

## The cause

`behind` is 0 when it is not known. A rule on `following` would not do, since one liar in reach keeps that above 0.

## The fix

The gauge `lantern_indexer_current` is 0 unless it has lately caught up with a quorum, and `IndexerNotCurrent` fires on that.

## What it cost

The alert also fires during a catch-up of over a minute.

## Tests

`deploy/alerts.test.yml` under `promtool`, and `one_that_is_cut_off_from_all_but_a_liar_says_so` for the gauge.

## The independent attack

The `promtool` case fails with the rules of `8fbde3f`, and with a rule on `following`. `scripts/test-prometheus` passes.
