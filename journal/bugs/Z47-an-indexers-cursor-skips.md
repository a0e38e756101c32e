# Z47: An indexer's cursor that skips leaves a wallet unsure for good

> 2027-01-02, `835f58a`. **Fixed.**

## How it showed
An indexer once left a transfer out of a page, and gave a cursor past it. It was honest from then on. A restored wallet said `unsure`, in both SDKs.

## The cause
The wallet stored the cursor, and only ever read on from it.

## The fix
While something is still missing, a wallet reads that indexer again with a second cursor, which goes back to the beginning when it reaches the end or is refused. The first cursor still brings new payments at once.
TypeScript does that before it says `unsure`. Its `reconcile`, which the browser wallet calls all the time, does it once the sums have differed for 30 s.

## What it cost
A history that does not add up is read and verified again. TypeScript keeps the second cursor in memory, so a history that takes longer than half a timeout to read needs several calls in one process.

## Tests
`a_cursor_that_skipped_does_not_leave_a_wallet_unsure_for_good`, in `client/tests/sdk/copies.rs`, and its twin in `timeouts.test.ts`. Both failed before the fix.

## The independent attack
A restored `lantern` found its payment, and paid nothing, behind a real indexer whose first page was emptied, and behind one that refused every cursor.
TypeScript paid no order twice in 12 random histories whose indexer skipped at random. The browser wallet's second reading, after 30 s, was not run.
