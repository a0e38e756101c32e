# Deleting version 1

> 2027-01-10, `6b8a55a2`. **Holds.**

## The problem

0.3.0 had two sets of rules for a validator that may have forgotten. Version 1 had fences in time, tenures, enrolment and farewells, and could spend twice ([U2](../bugs/U2-a-twin-goes-unnoticed.md), [U6](../bugs/U6-two-clocks-go-back-together.md), [Z4308](../bugs/Z4308-a-witness-knows-only-a-length.md)). Version 2 has [lineups](lineups.md).
Between them lay the switch, and leaving life 0, with bugs of their own ([Z4305](../bugs/Z4305-twins-of-two-seats-outlast-life-0.md), [Z4780](../bugs/Z4780-an-unreached-standby-misses-version-2.md)). Some tests of what a liar can make a validator keep ran only in version 1, which no new network uses.

## What we did

Only version 2 runs. Operators open it with 0.3.0, whose changelog had said that the next release would need it. Three questions were left.

**How does a process know that version 2 is open, before it changes anything?** By its network folder, or by its store's label, which 0.3.0 raised to 7 at that moment. If neither shows it, every command that would write the store refuses.
We did not replay the log to look for the roster, since opening a store already mends its tail. Nor does it ask peers first: that would be a process that runs with no rules.
So a gateway, or an empty store, needs `rosters.json`. 0.3.0's guide had operators fetch it.

**What of a store that slept through the switch, or had yet to leave life 0?** In version 1, twins could share that life unnoticed. 0.3.0 let such a seat vote on, and left life 0 with no pause, by some 400 lines and a model of its own.
Now nothing keeps that life. The store doubts, jumps, and takes `--alone` for a word, by the rules that any copied store already follows. That costs one grace, and only for an operator who has skipped a step.

**What is still read?** Every record of every store. Those of tenures, fences and enrolment are decoded and passed over, and a key file's `anchor` lines are ignored. Receipts of the zero lineup are unchanged.

## What stays for 0.3.0's sake

Its programs send a zero lineup in the old encoding, so both encodings stay, as do the name `Fenced`, a report's empty field `yours`, and a relay's `Joining`. Wire 5 is gone. The tags of the deleted messages are reserved.

An anchored start still holds its row for a quarantine before it claims a life. We first took that for a part of fences. But it is also what makes any other holder see a break.

## Upgrades that were run

Four real validators, two with anchors, under a light load through one gateway, with a wallet of 0.3.0 paying after each step. Half were killed, and half stopped. Each run also rebooted one of each release while they were mixed, took two back to 0.3.0, and wiped one.

| The network | Payments | Longest wait | Ledgers |
|---|---|---|---|
| Founded by 0.3.0 | 2,170 | 0.3 s | Match the receipts |
| Founded by 0.2.0, and switched by 0.3.0 | 2,858 | 0.3 s | Match |
| The same, with one that slept through the switch and woke in this release | 3,470 | 0.1 s | Match. It voted after 16 s |

## What it cost

Nothing was added on a payment's path. A network of 0.2.0 upgrades twice.
