# Z3415, Z3417, Z3418: The status page and the explorer showed what was not so

> 2027-01-09, `806db036`. **Fixed.**

## How it showed
- **Z3415.** A thawed account had sent 1,099,511,627,777 transfers.
- **Z3417.** The explorer went on saying "4 of 4" with its indexer dead, and showed no new payments beyond 25 rows.
- **Z3418.** A green "verified" stayed below the refusal of an altered receipt.

## The cause
A sequence was shown as a count, though its high bits name a lane. A failed refresh was dropped, and so was a list that was shorter than the one on show. A refusal left the last page where it was.

## The fix
The status page adds up each lane's transfers. A page that cannot refresh says since when, and is dimmed. A long list offers its newer payments, and does not move under its reader. A refusal replaces the page.

## What it cost
Looking up a thawed account makes a quorum read for each closed lane.

## Tests
`crates/demo/tests/status.test.js`, and three in `sdk/typescript/test/explorer-stale.test.ts`. Each failed on `806db036`.
