# U45: the README gave an older build's better figures

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it, from the documents of `619b9194`. It gave a p99 of 402 and 369 ms, where the newest build to run at full size had 422 and 950.

## The cause

Those runs ended after the documents were written.

## The fix

[The page on performance](../runs/figures-before-0.3.0.md#the-newest-build) and the README give them, and say that this build has no run under attack, and that later code has none at that size. The slow run is still unexplained: we have no such machines now.

## What it cost

Nothing.

## Tests

None. It takes 67 machines.

The three runs of `ad77b8da`, with 33 dark, had these p99s in ms. Their raw results were not kept.

| Offered a second | Confirmed | Spendable | Read | Abandoned |
|---|---|---|---|---|
| 150,000 | 422 | 614 | 1,147 | 1,065 |
| 150,000, with the load on machines of its own | 950 | 1,065 | 1,606 | 1,196 |
| 500,000 | 1,114 | 1,327 | 2,654 | 2,130 |
