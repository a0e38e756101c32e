# T14: After an indexer restarts, the explorer's list seems to have ended

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. With 175 rows on show, the indexer was restarted. Seven presses of "Show more" then added nothing, and said nothing.

## The cause

The indexer began again from the top, and said so. The page ignored that, and dropped the rows that it knew. A new payment among them went to the bottom (Z240).

## The fix

One press passes the rows on show, and puts each new one in its place. A press that finds nothing says so.

## What it cost

Nothing.

## Tests

The one marked T14 in `sdk/typescript/test/explorer.test.ts`, in Chromium.
