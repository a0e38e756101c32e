# Z121: The browser wallet lists one payment twice

> 2027-01-02, `bf02e51`. **Fixed.**

## How it showed
A tab was closed with a payment pending. It went through, and validators pruned its receipt. The wallet then found it in an indexer's history, and showed −12.50 twice: once as paid, and once as "No receipt".
The SDK's `history` called it `unproved`, and said the same of a payment that the history showed to be beaten.

## The cause
A payment's state came from the outbox's receipts alone. Those from an indexer's pages are kept in the statement.

## The fix
The state comes from either. The Rust SDK and the command keep both kinds in one table.

## What it cost
A payment with no receipt in the outbox costs a look through the statement.

## Tests
Two tests in `late-receipts.test.ts`, and "a payment whose receipt only the history shows is listed once", in Chromium, failed before the fix.

## The independent attack
A reviewing model read the fix and its twins in the other wallets, and reran its tests. That found nothing. No new case was run.
