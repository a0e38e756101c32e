# Z570: An abandoned transfer's retries miss every short spell with a quorum

> 2027-01-08, `1b4869da`. **Open.**

## How it showed

[The outside check](../runs/checking-rosters-and-quicker-links.md) broke D5 once in 712 abandoned transfers, with `-seed 302 -faulty worst`. One validator locked a transfer about a second before every honest disk was full.
It was seen to have settled after 30.4 s with a quorum, against a limit of 30. The check counts a full validator as present, and sees a ledger up to 1.5 s late.

All five honest validators were needed. Until a blackout, they could vote together only in three spells, of about 3 s, 1 s and 1 s. Transfers that were abandoned in those spells settled within 1.5 s.

## The cause

A holder's tries back off to one in 8 s, which is `MAX_RETRY`. Nothing brings the next one forward when a quorum is back. So each try can fall between two spells, for as long as the faults recur.
The failed run has no record of tries, so for that run this is inferred. The act below shows it directly.

No money is lost, and whoever holds the transfer can still finish it.

## The fix

There is none yet. A holder could try its backed-off locks again when it sees a certificate after a spell with none. That must not let a liar undo the back-off, which is what protects an overloaded network.

## What it cost

Nothing was changed.

## Tests

    scripts/check-promises target/debug/lantern -seed 305 -faulty dark -budget-mib 64 -acts flicker -excuse P8/undecided

That leaves 16 transfers with one validator, and then gives it a quorum for 3 s in every 8. On `1b4869da` eight settled only once the faults had ended, after about 40 s with a quorum. On `f2658f26` six did, so the bug is older than the new finishing.
**CI has no test of it.** The act takes over two minutes, and no trap was written for the simulator.

## The independent attack

There is no fix to attack.
