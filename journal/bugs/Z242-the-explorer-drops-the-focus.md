# Z242: A reference's page lost the keyboard's focus when a payment came

> 2027-01-03, `2e87725`. **Fixed.**

## How it showed

In Chromium, a payment on the page had the focus. A second payment came, or the indexer began to call itself incomplete, and then nothing had it.

## The cause

The fix of [Z240](Z240-the-explorer-looks-only-once.md) replaces the whole list when there is news.

## The fix

[The page](../../sdk/typescript/explorer/src/payment.ts) gives the focus to the same payment in the new list.

## What it cost

Nothing.

## Tests

`a reference's page shows the payments that the indexer learns of after it was opened`, in `sdk/typescript/test/explorer.test.ts`, now also checks the focus.
It failed without the fix, and passed 20 times of 20 with it, on a loaded machine.

## The independent attack

An independent model tried it in Chromium. A payment kept the focus when the indexer began to call itself incomplete, and the page did not scroll. A new payment took neither the focus nor the text from the search box.
The focus is lost only with the thing that had it: a payment that the indexer no longer lists, or the "Show more" button of a failed look, once a later look succeeds. Nothing was changed.
