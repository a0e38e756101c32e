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

An independent model looked for other causes of the same timeout, mostly with copies of the demo's test.

| What was forced | What happened |
|---|---|
| Validator 0 was killed or paused 0 to 500 ms after a new indexer was started, in ten networks | The indexer listed each of 40 payments within 0.5 s |
| Validator 0 was paused, was paused and then killed, or was killed during the payment | The test passed |
| The indexer was paused during the payment, once for 20 s longer; its database was locked; the first three searches failed | The test passed |
| The link led to port 10080, which a local network could choose | The same timeout. That is [Z241](Z241-a-port-that-browsers-refuse.md), now fixed. At one chance in 22,768, it is unlikely to be what CI met |
| The page's first request, for the genesis, failed | The same timeout. The page says to reload, and was left so: the indexer listens before it opens its database, and that route needs none |

The demo reports any server that stops, and CI's log names only the validator. So the indexer had not died.

In Chromium, the page recovered from unreadable answers and from errors, kept what "Show more" had added to a list of 30, and stopped looking when it was left. Ten repeated searches left one loop running.
But news took the keyboard's focus away, which is [Z242](Z242-the-explorer-drops-the-focus.md), now fixed.
An answer with fewer rows than are shown is ignored. So if the first page was short and the reader pressed "Show more", a new payment needed a reload. A look now goes on until it reaches the last payment on show, and the test marked Z240 failed without that.

From reading the code: the wallet's history already keeps looking, and the merchant's dashboard has no link to the explorer.
