# Z241: A test network could take a port that browsers refuse

> 2027-01-03, `2e87725`. **Fixed.**

## How it showed

It was found in a search for other causes of [Z240](Z240-the-explorer-looks-only-once.md)'s failure, and has not been seen to happen by itself.
With the link to the explorer pointed at port 10080, the demo's test failed at the same line, with the same timeout. Chromium refuses that port (`ERR_UNSAFE_PORT`), and so does Node's `fetch` ("bad port").

## The cause

A local network chose free ports at random, from 10,000 to 32,767. So each gateway, indexer and shop whose port was chosen had one chance in 22,768 of being out of every browser's reach.

## The fix

[The choice](../../crates/net/src/ports.rs) begins at 10,100. The Fetch standard blocks no port above 10,080.

## What it cost

Nothing. The test of the range, `ports_are_chosen_outside_the_ephemeral_range_if_there_is_room`, names the new start.

## Tests

`no_port_is_chosen_that_browsers_refuse` failed without the fix, and passed 20 times of 20 with it.

## The independent attack

An independent model confirmed that Chromium refuses port 10080 and connects to 10100, and looked for other code that chooses ports.
`free_port` in `scripts/lib.sh` can still choose 10080 if there is no room above the ephemeral range, but no browser or `fetch` uses its ports. The demo's test chooses from 61,000 up. Nothing was changed.
