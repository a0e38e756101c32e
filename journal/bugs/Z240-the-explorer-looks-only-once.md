# Z240: The explorer said that a paid order had no payments, and never looked again

> 2027-01-03, `3287250`. **Fixed.**

## How it showed

CI failed once in `crates/demo/tests/browser.test.js`. The test pays at the demo shop, and follows "Find the payment in the explorer". It waited 90 s there for the payment.

CI kept no picture of the page, so the cause is inferred. In ten timed runs, the indexer had the payment only 0.15 to 0.5 s before the explorer's page was shown.
With the indexer paused during the payment, the same line failed in five runs of five, and the page said "No payments."

## The cause

A shop and an indexer each hear of a payment by their own route, so the shop can be first. An indexer that is under 15 s behind does not call itself incomplete. The page of a reference asked it once.

## The fix

[That page](../../sdk/typescript/explorer/src/payment.ts) now says that a new payment can take a few seconds, and keeps looking: after 250 ms, and then ever less often, down to every 8 s.
So the second part of a part payment shows too. A failed look takes nothing off the page. It stops when the reader leaves, or once it lists a full page of 25.

The browser wallet's "See in explorer" can also come too early. That page already says that a new payment can take a few seconds to appear, and is unchanged.

## What it cost

One search at the indexer every 8 s, for each such page that is left open.

## Tests

`a reference's page shows the payments that the indexer learns of after it was opened`, in `sdk/typescript/test/explorer.test.ts`, failed without the fix. It passed 20 times of 20 with it, on a loaded machine.
The test that CI failed is unchanged. A copy of it that pauses the indexer passed ten times of ten.

## The independent attack

Nobody has attacked it yet.
