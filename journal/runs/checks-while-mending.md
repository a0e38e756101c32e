# Checks while the bugs of `8fbde3f` were mended

> 2027-01-02, `c8c5713`. **A record.**

These are all the runs of [the outside check](../../check/README.md) before [the next page's](checking-every-promise-again.md), by examiners who wrote none of the fixes. Until [the last ten](#after-the-last-fixes), each had four cores of a machine on which seven others were building and testing, and often shared those
with a second run. The seed is 1 unless a row says otherwise. The tables leave out `P8/undecided` and `P3/signed-twice-after-loss`, which no design can keep (J21 and J22, in [the list of bugs](../bugs/README.md)).
Every run but the first excused them, and the short run excuses only the former.

## The baseline

`8fbde3f` failed the default timetable, as it had in outside testing. The run took 210 s and certified 109,747 transfers, with no stall.

| Broken | How often | Bug |
|---|---|---|
| `P3/certified-twice`, `P2/reversed`, `P10/voted-against-a-receipt` | 4, 4 and 5 | V1 and V2: **money was spent twice** |
| `D3/invoice-forgotten`, `D2/merchant-goes-back` | 42 and 109 | K5 and K6 |
| `D2/indexer-denies` | 98 | I9 |
| `D40/false-gap` | 1 | K11 |

## The new attacks, on the old code

An attack is worth keeping only if it catches its bug. One that missed was changed and played again.

| Commit | Flags | Seconds | Certified | Stalls | Broken, and how often | Note |
|---|---|---|---|---|---|---|
| `8fbde3f` | `-acts false-delivery -faulty dark` | 11 | 940 | None | `D86/delivered` 1 | Caught C9 |
| `8fbde3f` | `-acts silent-gateways -faulty dark` | 55 | 16,035 | None | `P5/late` 1 | Caught C11 |
| `8fbde3f` | `-acts preflights -faulty dark` | 37 | 12,490 | None | `D83/memory` 6 | Caught G5, the first way |
| `8fbde3f` | `-acts reboot-old-disk` | 114 | 21,020 | None | `P10/voted-against-a-receipt` 8, `P2/reversed` 2, `P3/certified-twice` 2 | Caught V1 |
| `8fbde3f` | `-acts replaying-gateway -faulty dark` | 18 | 5,579 | None | Passed | Missed G9 |
| `8fbde3f` | `-acts babbling-gateway -faulty dark` | 70 | 22,870 | None | `P5/late` 1 | Caught C14 |
| `8fbde3f` | `-acts bursts -faulty dark` | 33 | 11,261 | None | `D83/memory` 4 | Caught G5, the second way |
| `8fbde3f` | `-acts replaying-gateway -faulty dark` | 33 | 10,735 | None | Passed | Missed G9, with more old transfers |
| `8fbde3f` | `-acts lopsided -faulty dark` | 203 | 1,180 | None | `D17/slow-read` 4, `D27/over-budget` 3, `D27/stays-full` 342, `D6/hung` 1, `P5/late` 40 | Caught V4: the network stopped for good |
| `8fbde3f` | `-acts reboot,reboot-all -lesser=false` | 23 | 4,219 | None | Passed | As expected, since that build has no witness |
| `8fbde3f` | `-acts padded -faulty dark` | 51 | 42,152 | None | `D2/indexer-denies` 33 | Missed I1: the attacker was so slow that validators finished its transfers first. The denials are I9 |
| `8fbde3f` | `-acts replaying-gateway -faulty dark` | 42 | 12,176 | None | Passed | Missed G9, with no checkpoints: the wallet was still first with its new transfer |
| `8fbde3f` | `-acts download-interrupted -budget-mib 64` | 69 | 107,373 | None | Passed | Missed V5: peers no longer listed what it lacked |
| `8fbde3f` | `-acts download-interrupted -faulty dark` | 67 | 97,922 | None | Passed | Missed V5: it was paused before its peers had listed their feeds |
| `8fbde3f` | `-acts padded -faulty dark` | 49 | 36,506 | None | `D2/indexer-denies` 37 | Missed I1, for the same reason as before |
| `8fbde3f` | `-acts replaying-gateway -faulty dark` | 61 | 22,055 | None | `P5/late` 1 | Caught G9 |
| `8fbde3f` | `-acts padded -faulty dark` | 47 | 37,641 | None | `D2/indexer-denies` 321, `D71/held-once` 24089, `D74/holes` 1 | Caught I1 |
| `8fbde3f` | `-acts false-delivery -faulty dark -typescript sdk/typescript` | 12 | 1,740 | None | `D86/delivered` 1 | Caught C9 in TypeScript |
| `8fbde3f` | `-acts silent-gateways -faulty dark -typescript sdk/typescript` | 28 | 7,837 | None | Passed | As expected: that SDK waits 20 s, so C11 takes three silent gateways there |
| `8fbde3f` | `-acts download-interrupted -faulty dark` | 160 | 131,855 | None | `D6/hung` 1, `P9/behind` 1 | Caught V5 |
| `8fbde3f` | `-acts dials -faulty dark` | 29 | 3,693 | None | Passed | Missed N2: the padding did not keep the validator busy |
| `8fbde3f` | `-acts replaying-gateway -faulty dark -typescript sdk/typescript` | 116 | 40,854 | None | `P5/late` 1 | Caught G9, behind the TypeScript SDK |
| `8fbde3f` | `-acts dials -faulty dark` | 31 | 5,956 | None | `D6/exit` 1 | Caught N2 |

## The short run

This is `scripts/test-promises`, on debug builds.

| Commit | Seconds | Certified | Stalls | Broken, and how often | Note |
|---|---|---|---|---|---|
| `c8c5713` | 38 | 5,520 | None | Passed | With the lab's fixes, not yet committed |
| `c8c5713` | 37 | 5,025 | None | Passed | The same |
| `c5ff2a6` | 37 | 4,749 | None | Passed | |
| `c5ff2a6` | 34 | 5,527 | None | Passed | |
| `c5ff2a6` | 32 | 5,552 | None | Passed | |
| `848d9f4` | 39 | 5,082 | None | Passed | |
| `848d9f4` | 33 | 5,402 | None | Passed | |
| `848d9f4` | 35 | 5,615 | None | Passed | |
| `9ac1d19` | 35 | 4,897 | None | Passed | |
| `9ac1d19` | 36 | 5,497 | None | Passed | |
| `6e9666b` | 48 | 4,246 | None | Passed | The script itself. The others gave its flags by hand |
| `49785a5` | 40 | 4,294 | None | Passed | |
| `49785a5` | 41 | 4,701 | None | Passed | |

## The mended code

No run in this table spent money twice, or lost anything. **But none of its three runs of the default timetable passed.** They are the rows that give only a seed. [Later runs](#after-the-last-fixes) follow it.

| Commit | Flags | Seconds | Certified | Stalls | Broken, and how often | Note |
|---|---|---|---|---|---|---|
| `1fad841` | `-acts lopsided -faulty dark` | 54 | 669 | None | Passed | |
| `1fad841` | `-acts download-interrupted -faulty dark` | 59 | 75,772 | None | `D71/denies` 3 | The check was wrong: a draft of its new rule refused "not yet" in an indexer's first 100 ms. With that mended, the same record passes |
| `1fad841` | `-acts dials -faulty dark` | 30 | 4,993 | None | `D71/denies` 1 | As in the row above |
| `c5ff2a6` | `-acts false-delivery,silent-gateways,babbling-gateway,replaying-gateway -faulty dark` | 53 | 16,329 | None | Passed | A debug build |
| `c5ff2a6` | `-acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 77 | 25,171 | None | Passed | A debug build, and the SDK of `848d9f4` |
| `848d9f4` | `-acts padded -faulty dark` | 48 | 37,301 | None | Passed | A debug build |
| `9ac1d19` | `-seed 1` | 301 | 129,820 | None | `D28/stops-and-says` 1 | Z70, which is new. No money was spent twice |
| `9ac1d19` | `-acts reboot,reboot-all` | 50 | 6,507 | None | Passed | The slowest payment took 17 s, after every machine rebooted |
| `9ac1d19` | `-acts reboot-old-disk` | 114 | 1,608 | None | Passed | |
| `9ac1d19` | `-acts preflights,bursts -faulty dark` | 134 | 36,788 | None | Passed | A gateway held at most 236 MiB |
| `6e9666b` | `-acts old-disk-cut -lesser=false` | 21 | 3,849 | None | Passed | |
| `6e9666b` | `-acts wipe-clock-behind -lesser=false` | 24 | 4,632 | None | Passed | |
| `6e9666b` | `-seed 14 -faulty dark -acts wallet-lost` | 17 | 2,678 | None | Passed | |
| `6e9666b` | `-acts reboot-beside-faulty -faulty dark` | 130 | 806 | None | `D17/slow-read` 61, `D6/hung` 1, `P10/never-back` 1, `P5/late` 38 | What the cure for V1 costs: the validator waited for its operator, and payments stopped. See K10 |
| `6e9666b` | `-seed 2` | 273 | 112,761 | None | `D27/over-budget` 6, `D28/stops-and-says` 1 | Z70 again, and K12: 59% over a budget of 4 MiB for 8 s, after stalled syncs beside a flood |
| `d022a17` | `-seed 3` | 263 | 114,941 | None | `D40/false-gap` 1 | By its symptom K11, which is only partly fixed. It came as every process was killed |

## After the last fixes

No run spent money twice. **On the final code, `693570f`, the default timetable passed once and failed once.** Two acts lost data, in the ways that Z50 and K3 describe.
The runs of `adeb3e6`, which lacks the last few fixes, went three at a time on any core of a busy machine. Those of `693570f` had four cores each. All are release builds.

| Commit | Flags | Seconds | Certified | Stalls | Broken, and how often | Note |
|---|---|---|---|---|---|---|
| `adeb3e6` | `-seed 4 -faulty dark` | 220 | 131,651 | None | Passed | |
| `adeb3e6` | `-seed 5 -faulty worst` | 212 | 129,168 | None | Passed | |
| `adeb3e6` | `-seed 6 -faulty fickle` | 213 | 136,342 | None | Passed | |
| `adeb3e6` | `-acts merchant-old-machine -faulty dark` | 15 | 4,969 | None | `D2/merchant-goes-back` 8, `D3/invoice-forgotten` 9 | Z50 |
| `adeb3e6` | `-acts indexers-away -faulty dark` | 57 | 36,359 | None | `D48/after-restore` 1, `D49/exit-code` 2, `D71/held-once` 43828, `D73/missed` 2968, `D74/holes` 2 | K3, but `D49` is Z81, which is new |
| `adeb3e6` | `-acts hoard -faulty dark` | 56 | 12,420 | None | `D14/invented` 51, `D72/invented` 1600, `D8/paid-twice` 51, `P6/frozen-funds` 50, `P9/ledger` 250 | Z80, which is new |
| `693570f` | `-seed 7` | 242 | 129,384 | None | Passed | |
| `693570f` | `-seed 8` | 236 | 121,275 | None | `D40/false-gap` 2 | By its symptom K11 |
| `693570f` | `-acts reboot-old-disk` | 72 | 2,405 | None | Passed | |
| `693570f` | `-acts lopsided -faulty dark` | 54 | 1,525 | None | Passed | |

How we know which bug each is:

- **[Z50](../bugs/Z50-snapshot-of-the-whole-machine.md).** The act puts the database and the send log back together, and tells the service nothing. Six payouts that had been cancelled just before showed as unsigned again, and nine invoices were gone. No check found one paid twice.
- **[K3](../bugs/K3-every-indexer-is-down.md).** Both indexers were dead for 18 s while validators pruned, with no archive. Each ended without 21,914 of 36,359 transfers, and its status gave that number and said that it was incomplete.
  Their followers missed the payments among those. A restored wallet could not learn of 40 of its transfers, so it signed nothing, and went on asking.
- **[Z80](../bugs/Z80-judge-and-rival-runs.md) and [Z81](../bugs/Z81-judge-and-a-wallet-that-asks.md)** are faults of the check itself, which was left as it was. Their pages have the evidence. `hoard` did not stop payments this time, so it did not show K9.
- **[K11](../bugs/K11-a-false-gap.md), by its symptom only.** A subscriber that had been shown every payment was told of a gap at 35.1 s and at 93.5 s. Both came during or just after a flood, the first 10 s after a disk was wiped and the second 5 s after two broke.
  The record holds no cursors, so we cannot show that it is the route which that page leaves open. The latest fixes for K11 were in this build, and did not end the symptom.

Z81 was then mended in the wallet, by restoring a sentence in three messages. Nothing else in the code changed between `693570f` and `41281c3`.

Only the last four rows are of `693570f`. The acts `calm`, `rot` and `wipe-beside-faulty` were first run on the mended code [later](checking-every-promise-again.md).

## Two more, of `41281c3`

Another independent model made these, and passed on only the figures below.

| Flags | Broken, and how often | Note |
|---|---|---|
| `-seed 9` | Passed | Excused: `P3/signed-twice-after-loss` 10, and `P8/undecided` 240 |
| `-acts indexers-away -faulty dark` | D48 1, D71 42,912, D73 2,798, D74 2 | All K3. D49 held, so Z81 is mended |

## The lab's scenarios

We ran these ourselves, on `693570f`, once each and unchanged. Each had cores of its own. All confirmed every payment, kept every promise and met their limits.

| Scenario | Cores | Payments | p99, ms | The slowest, ms |
|---|---|---|---|---|
| `every-fault` | 12 | 1,837,293 | 7,864 | 9,543 |
| `worst-and-shipped` | 24 | 2,375,992 | 8,258 | 9,624 |
| `worst-and-direct` | 8 | 599,418 | 211 | 416 |
| `worst-and-direct-seven` | 8 | 839,170 | 112 | 236 |
| `freeze` | 16 | 1,069,215 | 8,520 | 10,244 |
| `starved-laggard`, whose laggard caught up in 57 s | 24 | 2,000,000 | 87 | 217 |

The first two and `freeze` leave no quorum for 8 s. Earlier, on an overloaded machine, each `worst-and-direct` had [missed its p99 once](../bugs/L3-attackers-take-the-processor.md).
`absence`, `split` and the one-machine forms of `third-size` and `upgrade` have not run on the mended code.

## The faults of whole machines

[`machine-faults`](../../crates/lab/one-machine.md) ran once, on `9ac1d19`, and passed. All ten faults were witnessed, all 89,091 payments were confirmed, and the slowest took 8.6 s. Both validators that lost power doubted their disks,
and voted again 14 s after they started. The logs hold no panic. The other three scenarios for one machine were not run.
