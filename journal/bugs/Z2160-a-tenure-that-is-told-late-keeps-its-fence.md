# Z2160: a tenure that reached its peers late kept its fence

> 2027-01-09, `aade21d3`. Rank 1. **Fixed.**

## How it showed

A model found it by reading, while it looked for twins of [Z1986](Z1986-a-leaving-outranks-a-later-standby.md), and then in the simulator. With no shared anchor, a standby signs its tenure, and is cut off, paused or killed before it tells that. The validator votes on, and stops. The standby then joins on its old fence, and the validator's last votes can still be certified. It was not run on real processes.

## The cause

The fix of [Z1860](Z1860-a-standby-keeps-a-stale-fence.md) asks whether a fence has passed when its tenure is signed. But a rival stops only once peers hold that.

## The fix

If `f + 1` peers first hold the tenure more than Δ after its fence, the process takes another. Each peer counts so only once, unless a rival is shown, so a slow disk or link cannot keep a recovery from ending.

It narrows [U2](U2-a-twin-goes-unnoticed.md), and does not close it. A live rival still votes until it asks a peer that knows. And a process that is killed between telling its peers and reading their answers forgets that they were late.

## What it cost

Such a recovery takes its 7 s from when the peers heard.

## Tests

`so_does_one_whose_tenure_reached_its_peers_late` in `traps/rivals.rs`, with the planted bug `a-late-tenure-keeps-its-fence`, and the model's flaw `TellsLate`.
