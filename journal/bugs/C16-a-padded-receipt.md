# C16: A padded receipt makes every TypeScript payment throw

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A gateway added a deeply nested field to a true receipt. It verified, and storing it threw, after the money had moved.

## The cause
The SDK returned and stored what was sent, with the fields that verification ignores.

## The fix
Receipts from gateways and indexers, a feed's bundles, and all that a statement stores keep only the fields that were verified. Rust decodes into types, and so never kept any.

## What it cost
Nothing.

## Tests
`hostile.test.ts`, and `browser.test.ts` in Chromium. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
Each field of two receipts was respelt, wrapped or padded, 740 ways in all. Whatever still verified would have been stored exactly as the true receipt is.
