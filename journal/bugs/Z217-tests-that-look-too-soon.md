# Z217: Tests of the demo and of the browser wallet looked too soon

> 2027-01-03, `68700c7`. **Fixed.**

## How it showed
After [Z240](Z240-the-explorer-looks-only-once.md), the other suites were read for the same pattern: one look at something that lags. None of these failed by itself. Each in the table failed once the party that lags was held back: the last in one try of six, the others at once.

## The cause
| Test | It took for granted that | Forced by |
|---|---|---|
| The demo's `dashboard.test.js` | a page whose text can be found has its stylesheet, and so its width | delaying stylesheets by 0.6 s |
| The demo's `explorer.test.js` | the indexer has every payment when the overview is opened | pausing the indexer for up to 6 s |
| [The exchange's guide](../../docs/exchanges.md) | a refill that has been spent is in the books. The service spends by a quorum read, and records by a feed or an indexer | delaying the feed by 3 s, with no indexer |
| The SDK's `browser.test.ts` | "Complete" speaks of the latest payment. It may still be the verdict on the list before it | delaying reads by 0.7 s |
| The SDK's `live/network.test.ts` | a validator has stopped when `SIGSTOP` has been sent. Its other threads go on, and vote, until the one that gets the signal has run | giving that thread the lowest priority |

Two more were found by reading, and not forced. The dashboard's test removed its folder while its service still ran. And `free_port`, in `scripts/lib.sh`, drew from the range in which the Rust tests reserve theirs, and could not see a port that was held for a server that was down.

## The fix
Each test waits for the thing itself, and the guide tells its reader to. The service is stopped first. `free_port` draws from above the ephemeral range, where there is room.

## What it cost
The explorer's test takes a few seconds more. The product did not change.

## Tests
Each of the five passes under the delay that made it fail, and passed 20 times on a loaded machine. [The changes are listed](../replaced-tests.md#tests-of-the-demo-and-of-the-browser-wallet-wait-for-what-lags).

## The independent attack
An independent model read the changes, and [found them as strict](../replaced-tests.md#tests-of-the-demo-and-of-the-browser-wallet-wait-for-what-lags). They were not attacked in any other way.
