# Checking every promise again

> 2027-01-02, `41281c3`. **A record.**

An independent model, who wrote none of the product, ran [the outside check](../../check/README.md) again while others mended what was still open. These are all of those runs, and none was repeated for a pass.
Two to four went at a time on five cores, of a machine of 32 whose load average passed 220. The seed is 1 unless a row says otherwise. Each excused only `P8/undecided` and `P3/signed-twice-after-loss`
([J21](../bugs/J21-split-vote-read.md) and [J22](../bugs/J22-second-signature.md)), whose counts are under "Excused". No check was found unable to fail.

## On `41281c3`

This is a release build. No run found money spent twice, a loss or a wrong answer. Three acts stopped payments, as [K10](../bugs/K10-lost-disk-beside-f-silent.md) and [K9](../bugs/K9-frozen-accounts-fill-disks.md) say that they will.
A run that stops has no last reads, so most checks are not made on it.

| Flags | Seconds | Certified | Stalls | Excused | Broken, and how often | Note |
|---|---|---|---|---|---|---|
| `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 83 | 75,024 | None | 100 and 0 | Passed |  |
| `-seed 11` | 260 | 108,487 | None | 332 and 9 | Passed |  |
| `-acts calm -faulty dark` | 14 | 2,563 | None | 18 and 0 | Passed |  |
| `-acts rot -faulty dark` | 19 | 4,110 | None | 26 and 0 | Passed |  |
| `-acts wipe-beside-faulty -faulty dark` | 125 | 860 | None | 0 and 0 | `D17/slow-read` 42, `D6/hung` 1, `P10/never-back` 1, `P5/late` 32 | K10 |
| `-acts wallet-lost -faulty dark` | 18 | 3,426 | None | 26 and 0 | Passed |  |
| `-acts hoard -faulty dark` | 182 | 10,077 | None | 0 and 0 | `D17/slow-read` 9, `D27/stays-full` 328, `D6/hung` 1, `P5/late` 40 | K9. With Z80's fix |
| `-seed 12` | 284 | 105,031 | None | 313 and 9 | Passed |  |
| `-acts reboot,reboot-all` | 52 | 6,247 | None | 22 and 0 | Passed |  |
| `-acts hoard -faulty dark` | 37 | 8,476 | None | 40 and 0 | Passed | A copy of the act with 4 rounds for 60, of which two withhold the rivals. It shows only [Z80's fix](../bugs/Z80-judge-and-rival-runs.md#tests) |
| `-acts false-delivery -faulty dark -typescript sdk/typescript` | 19 | 2,812 | None | 26 and 0 | Passed |  |
| `-acts silent-gateways -faulty dark -typescript sdk/typescript` | 30 | 5,930 | None | 48 and 0 | Passed |  |
| `-acts replaying-gateway -faulty dark -typescript sdk/typescript` | 177 | 37,635 | None | 358 and 0 | Passed |  |
| `-seed 13` | 283 | 115,848 | None | 352 and 10 | Passed |  |
| `-acts padded -faulty dark` | 51 | 36,449 | None | 72 and 0 | Passed |  |
| `-acts download-interrupted -faulty dark` | 59 | 80,512 | None | 20 and 0 | Passed |  |
| `-acts dials -faulty dark` | 31 | 3,236 | None | 18 and 0 | Passed |  |
| `-acts preflights -faulty dark` | 71 | 18,653 | None | 122 and 0 | Passed |  |
| `-acts reboot-old-disk` | 74 | 1,556 | None | 56 and 1 | Passed |  |
| `-acts bursts -faulty dark` | 70 | 19,058 | None | 120 and 0 | Passed |  |
| `-acts lopsided -faulty dark` | 52 | 865 | None | 8 and 0 | Passed |  |
| `-acts reboot-beside-faulty -faulty dark` | 127 | 1,016 | None | 0 and 0 | `D17/slow-read` 55, `D6/hung` 1, `P10/never-back` 1, `P5/late` 39 | K10 |
| `-acts false-delivery -faulty dark` | 9 | 1,585 | None | 12 and 0 | Passed |  |
| `-acts silent-gateways -faulty dark` | 20 | 5,695 | None | 30 and 0 | Passed |  |
| `-acts replaying-gateway -faulty dark` | 21 | 6,450 | None | 34 and 0 | Passed |  |
| `-acts babbling-gateway -faulty dark` | 17 | 5,765 | None | 26 and 0 | Passed |  |
| `-seed 16 -faulty dark` | 325 | 141,696 | None | 479 and 0 | Passed | To compare with `7d10694`, below |

## On later code

These are the builds that the tests use, and not release builds. [The last runs](#on-ec16a6a-and-8379158) are below.

| Commit | Flags | Seconds | Certified | Stalls | Excused | Broken, and how often | Note |
|---|---|---|---|---|---|---|---|
| `d7f8038` | `-seed 17` | 274 | 111,260 | None | 264 and 10 | Passed |  |
| `d7f8038` | `-seed 14 -faulty worst` | 279 | 133,178 | None | 325 and 0 | Passed |  |
| `d7f8038` | `-seed 18` | 261 | 122,393 | None | 274 and 9 | Passed |  |
| `d7f8038` | `-seed 15 -faulty fickle` | 263 | 146,122 | None | 219 and 0 | Passed |  |
| `7d10694` | `-acts wallet-lost -faulty dark` | 16 | 3,964 | None | 26 and 0 | Passed |  |
| `7d10694` | `-acts false-delivery,silent-gateways,babbling-gateway,replaying-gateway -faulty dark` | 52 | 15,191 | None | 86 and 0 | Passed |  |
| `7d10694` | `-seed 16 -faulty dark` | 228 | 135,027 | None | 316 and 0 | `D27/over-budget` 5 | K8's new leeway: see below |
| `7d10694` | `-acts indexers-away -faulty dark` | 93 | 33,722 | None | 58 and 0 | `D27/over-budget` 1, `D48/after-restore` 1, `D71/held-once` 39,532, `D73/missed` 2,544, `D74/holes` 2 | K3, and the leeway. D49 held |
| `7d10694` | `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 141 | 81,886 | None | 218 and 0 | `D27/over-budget` 11 | The same. At most 6.3% over |
| `7d10694` | `-acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 351 | 54,620 | processor 1, at most 0.5 s | 674 and 0 | `P5/late` 1 | See below |
| `d39e2d0` | `-seed 19` | 375 | 112,138 | None | 396 and 11 | Passed |  |
| `d39e2d0` | `-acts merchant-old-machine -faulty dark` | 22 | 3,486 | None | 22 and 0 | `D2/merchant-goes-back` 10, `D3/invoice-forgotten` 9 | What is left of Z50 |
| `d39e2d0` | `-seed 21` | 313 | 112,205 | None | 362 and 10 | Passed |  |
| `4954cd9` | `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 125 | 80,258 | None | 178 and 0 | Passed |  |
| `4954cd9` | `-seed 16 -faulty dark` | 233 | 131,164 | None | 308 and 0 | Passed |  |

- **A fix broke D27.** [K8](../bugs/K8-full-validator-waits.md)'s leeway, of `79a8f58`, let a full validator go on voting, and three runs found stores over their budget of 4 MiB. Two of them have the same flags as runs that passed on `41281c3`.
  Since `4954cd9` the leeway opens only after 15 s without room. Both of those then passed. `indexers-away` was not played again.
- **One payment with the TypeScript SDK took 30.03 s,** behind the replaying gateway, where 30 are allowed. That run failed, and stands. The machine is the likely cause. Each payment there starts Node anew, and the twenty before the attack took up to 24 s.
  Meanwhile no plain payment of the check's own took over 2.3 s. We began the act again on `d39e2d0`, only to watch Node, and ended it unjudged. In one payment of 12 s, its main thread ran for 0.6 s, and waited 7.4 s for a core.
  The act should be played again on a quiet machine.

## On `f223461`

This is a release build, which lacks the later change to cursors in `73fd697`. Another independent model ran three at a time, each on four cores, with the same two excuses. The machine was shared, and its load average passed 700.
These are all of those runs, and none was repeated.

| Flags | Seconds | Certified | Stalls | Excused | Broken, and how often | Note |
|---|---|---|---|---|---|---|
| `-seed 31` | 273 | 112,647 | None | 302 and 10 | Passed |  |
| `-seed 32` | 286 | 116,004 | None | 343 and 10 | `D40/false-gap` 1 | K11, most likely: see below |
| `-seed 33` | 310 | 111,162 | processor 1, at most 0.5 s | 435 and 10 | `D27/over-budget` 1 | Z12: see below |
| `-seed 34 -faulty dark` | 423 | 142,745 | disk 31, at most 1.0 s | 610 and 0 | Passed |  |
| `-seed 35 -faulty worst` | 430 | 131,882 | disk 33, at most 1.3 s | 539 and 0 | `D48/after-restore` 1, `D51/direct` 1 | Both were late, and not wrong. New: [Z85](../bugs/Z85-slow-wallets-on-a-starved-machine.md) |
| `-seed 36 -faulty fickle` | 453 | 157,395 | disk 35, at most 1.1 s | 499 and 0 | Passed |  |
| `-acts reboot-old-disk -faulty dark` | 71 | 1,757 | None | 60 and 1 | Passed | The act kept the Byzantine validators' processes honest at its start, despite the flag |
| `-acts replaying-gateway -faulty dark -typescript sdk/typescript` | 74 | 21,753 | None | 142 and 0 | Passed |  |

- **Seed 32 told a subscriber of a gap, though it was shown all 9,173 payments.** That is what [K11](../bugs/K11-a-false-gap.md) leaves open. As `fill` began, a gateway was cut off, and the subscriber was shown nothing from 235.7 s to 240.4 s.
  By 240.7 s all five honest validators had nearly spent their budgets. Each made a checkpoint at about 241.4 s, which let it prune, and the gap came at 242.5 s.
  The check allows a gap if 10,486 transfers were signed in the ten seconds before, and about 7,800 were. No cursors were logged, so that the pruning caused it is inferred from those times.
- **Seed 33 found a store 5,507 bytes over its 4 MiB,** in one sample. After `storm`, that validator was full, and logged that it was "settling beyond the budget" to help make a checkpoint.
  One came nine seconds later, and the next sample was 3.1 MB. That is the second half of [Z12](../bugs/Z12-leeway-beyond-the-budget.md)'s known issue.

## On `ec16a6a` and `8379158`

These two differ only in documents, and both were release builds. The excuses are the same two, and no check was found unable to fail. These are all of the runs, and none was repeated for a pass.
**No run found money spent twice, or a payment reversed.** Two acts lost records, as [K3](../bugs/K3-every-indexer-is-down.md) and [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md) say that they will. Fixes that came after `8379158` are in none of them.

The first four are of `ec16a6a`. "Load" is the machine's load average over a minute, as each ended.

| Flags | Load | Seconds | Certified | Stalls | Excused | Broken, and how often | Note |
|---|---|---|---|---|---|---|---|
| `-seed 41` | 34 | 241 | 108,443 | None | 278 and 9 | Passed |  |
| `-seed 42` | 36 | 239 | 109,496 | None | 286 and 10 | Passed |  |
| `-seed 43 -faulty dark -acts reboot-all` | 31 | 29 | 1,292 | None | 6 and 0 | Passed |  |
| `-seed 44 -faulty worst` | 15 | 210 | 129,678 | None | 219 and 0 | Passed |  |

Another independent model ran the rest, one at a time, on eleven cores that others used too. Here the load is as each began and ended. It passed 480 within each of the first three.

| Flags | Load | Seconds | Certified | Stalls | Excused | Broken, and how often | Note |
|---|---|---|---|---|---|---|---|
| `-seed 51` | 50 and 114 | 634 | 126,393 | disk 7, at most 1.0 s | 493 and 8 | `D2/indexer-denies` 2, `D51/direct` 1 | Late, and not wrong: see below |
| `-seed 35 -faulty worst` | 114 and 171 | 551 | 144,860 | disk 24, at most 1.3 s; processor 3, at most 0.8 s | 734 and 0 | `D11/run-late` 2, `D48/after-restore` 1, `D51/direct` 2, `P5/late` 5 | The same |
| `-seed 52` | 171 and 167 | 445 | 122,082 | disk 2, at most 0.6 s; processor 3, at most 0.5 s | 536 and 7 | `D11/run-late` 1, `D2/indexer-denies` 10, `P5/late` 2 | The same |
| `-seed 54 -acts old-disk-cut` | 167 and 160 | 24 | 8,206 | None | 24 and 0 | Passed |  |
| `-seed 55 -acts wipe-clock-behind` | 160 and 152 | 22 | 3,708 | None | 14 and 1 | Passed |  |
| `-seed 53 -faulty fickle` | 152 and 435 | 254 | 143,544 | None | 201 and 0 | Passed |  |
| `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 435 and 441 | 134 | 83,229 | None | 206 and 0 | Passed |  |
| `-seed 56 -acts lopsided -faulty dark` | 441 and 445 | 59 | 712 | None | 8 and 0 | Passed |  |
| `-seed 57 -acts padded -faulty dark` | 445 and 185 | 67 | 38,141 | None | 104 and 0 | Passed |  |
| `-seed 58 -acts download-interrupted -faulty dark` | 185 and 111 | 46 | 116,001 | None | 28 and 0 | Passed |  |
| `-seed 59 -acts dials -faulty dark` | 111 and 130 | 58 | 4,395 | disk 2, at most 0.7 s; processor 4, at most 0.6 s | 34 and 0 | Passed |  |
| `-seed 60 -acts preflights -faulty dark` | 130 and 304 | 71 | 14,885 | None | 126 and 0 | Passed |  |
| `-seed 62 -acts rot -faulty dark` | 304 and 403 | 25 | 3,729 | None | 26 and 1 | Passed |  |
| `-seed 63 -acts wallet-lost -faulty dark` | 403 and 430 | 27 | 3,220 | None | 34 and 0 | Passed |  |
| `-seed 64 -acts false-delivery,silent-gateways,babbling-gateway,replaying-gateway -faulty dark` | 430 and 234 | 64 | 14,296 | None | 110 and 0 | Passed |  |
| `-seed 66 -acts merchant-old-machine -faulty dark` | 234 and 198 | 17 | 3,942 | None | 30 and 0 | `D2/merchant-goes-back` 4, `D3/invoice-forgotten` 14 | What was left of Z50. The treasury halted |
| `-seed 67 -acts calm -faulty dark` | 198 and 156 | 17 | 2,685 | None | 24 and 0 | Passed |  |
| `-seed 68 -acts reboot,reboot-all` | 156 and 423 | 61 | 5,043 | None | 34 and 0 | Passed |  |
| `-seed 61 -acts bursts -faulty dark` | 423 and 261 | 72 | 12,275 | None | 152 and 0 | Passed |  |
| `-seed 65 -acts indexers-away -faulty dark` | 261 and 443 | 75 | 33,176 | None | 60 and 0 | `D48/after-restore` 1, `D71/held-once` 40,766, `D73/missed` 2,614, `D74/holes` 2 | K3, as on `7d10694` |
| `-seed 69 -acts reboot-old-disk` | 443 and 590 | 130 | 1,247 | None | 50 and 1 | Passed |  |

There was no time for `wipe-beside-faulty`, `reboot-beside-faulty`, `hoard`.

- **The first three runs failed, and stand.** Every breach in them is of a time limit, and they were starved. Early in seed 52, the threads of the check and its nodes had run for 51 s, and waited 826 s for a core.
  Around the late payments, the median payment took 1 to 2 s and the median read 3.5 to 8 s, where seed 41 had 0.05 and 0.1 s. So they do not show what this code does on machines of its own.
- **Wallet commands were late in all three,** by up to 4 s, and in seed 51 one `--direct` payment was still pending when the check gave up on it, after 51 s. The product had a share in that: a command's reads and its payment share one timeout of 15 s.
  That is [Z85](../bugs/Z85-slow-wallets-on-a-starved-machine.md), whose seed was played again here for that reason.
- **Three long runs of transfers took 31, 43 and 39 s,** during `fill`. Each counts under both P5 and D11, and each was confirmed. We found no cause but the machine.
- **A wiped indexer still said "not yet" after the 60 s that the check allows,** in seeds 51 and 52. That answer was true, and it never said 404. It copied about 70,000 transfers from its peer, steadily, at 500 to 1,000 a second.
  Earlier in seed 52, on a quieter machine, it was complete with 25,000 in 11 s.
- **The nodes' logs** of the second table's runs hold no panic. Their warnings and errors were read too, but for the last two runs. Only Byzantine validators were accused of signing twice, in the fickle run.

The list has gained D95 to D101, which the documents have come to promise, and W23 to W25, where a fix made a document promise less. No older row changed.
W23 was in no list of known issues: [L6](../bugs/L6-run-logged-by-its-square.md#what-it-cost)'s store cannot go back to `8fbde3f`, though the runbook still said that installing the old package was enough. It now gives a way that was tried.

## On `fcfaaf3` and `c8acadb`

A third independent model ran these release builds, two at a time, each on five cores that were set aside for it. Others used the rest of the machine, whose load average was 27 to 102 when we looked.
The excuses are the same two. No run had a stall, and no check was found unable to fail. These are all of the runs, and none was repeated for a pass. Fixes that came after `c8acadb` are in none of them.
**No run found money spent twice, or a payment reversed.** The first three are the seeds that failed above, played once more because of [Z85](../bugs/Z85-slow-wallets-on-a-starved-machine.md)'s fix.

| Commit | Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|---|
| `fcfaaf3` | `-seed 51` | 298 | 132,379 | 270 and 9 | Passed |
| `fcfaaf3` | `-seed 52` | 284 | 125,829 | 336 and 8 | Passed |
| `fcfaaf3` | `-seed 35 -faulty worst` | 227 | 128,894 | 241 and 0 | Passed |
| `fcfaaf3` | `-seed 61` | 330 | 135,523 | 272 and 10 | Passed |
| `fcfaaf3` | `-seed 62` | 293 | 125,722 | 300 and 11 | Passed |
| `fcfaaf3` | `-seed 63 -faulty dark` | 220 | 133,665 | 228 and 0 | Passed |
| `fcfaaf3` | `-seed 64 -faulty fickle` | 219 | 143,809 | 117 and 0 | `D27/over-budget` 1 |
| `fcfaaf3` | `-seed 71 -acts old-disk-cut` | 18 | 4,309 | 14 and 1 | Passed |
| `fcfaaf3` | `-seed 72 -acts reboot-all` | 28 | 1,796 | 4 and 0 | Passed |
| `fcfaaf3` | `-seed 73 -acts merchant-old-machine -faulty dark` | 16 | 3,291 | 24 and 0 | Passed |
| `fcfaaf3` | `-seed 74 -acts wipe-clock-behind` | 21 | 2,979 | 12 and 1 | Passed |
| `fcfaaf3` | `-seed 75 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 76 | 22,378 | 164 and 0 | Passed |
| `c8acadb` | `-seed 65` | 234 | 111,091 | 187 and 12 | Passed |
| `c8acadb` | `-seed 91 -acts reboot-all` | 30 | 2,179 | 15 and 0 | Passed |
| `c8acadb` | `-seed 76 -acts false-delivery,silent-gateways,babbling-gateway,replaying-gateway -faulty dark` | 35 | 12,139 | 60 and 0 | Passed |
| `c8acadb` | `-seed 77 -acts wallet-lost -faulty dark` | 11 | 2,770 | 18 and 0 | Passed |
| `c8acadb` | `-seed 78 -acts rot -faulty dark` | 17 | 4,764 | 16 and 0 | Passed |
| `c8acadb` | `-seed 79 -acts padded -faulty dark` | 44 | 37,847 | 72 and 0 | Passed |
| `c8acadb` | `-seed 80 -acts download-interrupted -faulty dark` | 44 | 114,228 | 38 and 0 | Passed |
| `c8acadb` | `-seed 81 -acts lopsided -faulty dark` | 58 | 1,562 | 6 and 0 | Passed |
| `c8acadb` | `-seed 82 -acts reboot-old-disk` | 71 | 1,879 | 43 and 1 | Passed |
| `c8acadb` | `-seed 83 -acts indexers-away -faulty dark` | 83 | 35,537 | 62 and 0 | `D48/after-restore` 1, `D71/held-once` 42,602, `D73/missed` 2,960, `D74/holes` 2 |
| `c8acadb` | `-seed 84 -acts dials -faulty dark` | 29 | 8,086 | 58 and 0 | Passed |
| `c8acadb` | `-seed 85 -acts calm -faulty dark` | 23 | 4,271 | 44 and 0 | Passed |
| `c8acadb` | `-seed 86 -acts reboot` | 35 | 5,896 | 26 and 0 | Passed |

There was no time for `bursts`, `preflights`, `wipe-beside-faulty`, `reboot-beside-faulty` and `hoard`. The last three are of K10 and K9, which are open, so expect them to fail.

- **Seed 64 failed, and stands.** During `fill`, one sample of 979 found a store at 4,821,201 bytes, which is 15% over its 4 MiB. That validator had logged 0.8 s before that it was "settling beyond the budget", and had room again 0.4 s later.
  That is the second half of [Z12](../bugs/Z12-leeway-beyond-the-budget.md), which now has its own test that is expected to fail.
- **`indexers-away` lost receipts,** and broke the same four checks as before. That is [K3](../bugs/K3-every-indexer-is-down.md), which is open.
- **The three replays passed.** No wallet command in them took over 14 s, and no long run over 9 s. The machine was kinder too, so they do not show how much Z85's fix did. Their earlier failures stand.
- **`merchant-old-machine` passed.** It restores the disk of a machine that keeps running, so it does not reach what is left of [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md).
- **The nodes' logs** hold no panic. Each kind of warning and error in them was read, and fits a fault that was played. Only Byzantine validators were accused of signing twice.

## On `bbf38ff`

An independent model ran this build, made after the last fix, four times side by side, on six cores each. Others used the machine too, whose load average fell from 205 to 16. The excuses are the same two.
No run had a stall, and no check was found unable to fail. These are all of the runs, and none was repeated. The acts that failed above for open bugs were not asked for again by name.

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 71` | 226 | 108,500 | 240 and 9 | Passed |
| `-seed 72` | 238 | 124,454 | 230 and 11 | Passed |
| `-seed 73 -faulty worst` | 220 | 116,671 | 173 and 0 | Passed |
| `-seed 74 -acts merchant-old-machine` | 15 | 3,271 | 18 and 0 | Passed |

## Every act on `bbf38ff`, and some on `ae7719e` and `f121c60`

Another independent model ran these release builds, two at a time, each on six cores that were set aside for it. The rest of the machine had a load average of 35 to 165. The excuses are the same two.
Seeds 99 and 103 each had one stall of the disk, of 0.8 s, and no check was found unable to fail. These are all of the runs. Only `download-interrupted` was played again with the same seed and build, as is told below.
**No run found money spent twice, a payment reversed, or a broken promise that the known issues do not list.** These are of `bbf38ff`:

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 60 | 70,394 | 24 and 0 | Passed |
| `-seed 81` | 252 | 127,244 | 253 and 10 | Passed |
| `-seed 82 -acts bursts -faulty dark` | 49 | 15,445 | 74 and 0 | Passed |
| `-seed 83 -acts preflights -faulty dark` | 50 | 18,253 | 102 and 0 | Passed |
| `-seed 84 -acts hoard -faulty dark` | 60 | 17,436 | 74 and 0 | Passed |
| `-seed 85 -acts wipe-beside-faulty -faulty dark` | 123 | 1,177 | 0 and 0 | `D17/slow-read` 39, `D6/hung` 1, `P10/never-back` 1, `P5/late` 35 |
| `-seed 86 -acts reboot-beside-faulty -faulty dark` | 126 | 1,463 | 0 and 0 | `D17/slow-read` 70, `D6/hung` 1, `P10/never-back` 1, `P5/late` 39 |
| `-seed 87 -acts old-disk-cut` | 17 | 3,081 | 22 and 1 | Passed |
| `-seed 88 -acts old-disk-cut` | 17 | 4,580 | 22 and 1 | Passed |
| `-seed 89 -acts old-disk-cut` | 18 | 2,423 | 6 and 1 | Passed |
| `-seed 90 -acts old-disk-cut` | 16 | 3,084 | 14 and 1 | Passed |
| `-seed 91 -acts old-disk-cut` | 17 | 4,686 | 22 and 1 | Passed |
| `-seed 92 -acts wipe-clock-behind` | 20 | 3,515 | 18 and 1 | Passed |
| `-seed 93 -acts wipe-clock-behind` | 19 | 10,509 | 18 and 1 | Passed |
| `-seed 94 -acts wipe-clock-behind` | 20 | 3,624 | 20 and 1 | Passed |
| `-seed 95 -acts wipe-clock-behind` | 19 | 3,853 | 14 and 1 | Passed |
| `-seed 96 -acts wipe-clock-behind` | 19 | 4,505 | 16 and 1 | Passed |
| `-seed 97 -acts reboot-old-disk` | 72 | 2,023 | 66 and 1 | Passed |
| `-seed 98 -acts reboot,reboot-all` | 50 | 7,495 | 20 and 0 | Passed |
| `-seed 99 -faulty fickle` | 203 | 138,773 | 179 and 0 | Passed |
| `-seed 100 -acts false-delivery,silent-gateways,babbling-gateway,replaying-gateway -faulty dark` | 32 | 12,438 | 64 and 0 | Passed |
| `-seed 101 -acts wallet-lost -faulty dark` | 10 | 2,804 | 10 and 0 | Passed |
| `-seed 102 -acts rot -faulty dark` | 16 | 9,407 | 20 and 0 | Passed |
| `-seed 103 -acts padded -faulty dark` | 47 | 37,434 | 72 and 0 | Passed |
| `-seed 104 -acts download-interrupted -faulty dark` | 37 | 106,125 | 24 and 0 | Passed |
| `-seed 105 -acts lopsided -faulty dark` | 55 | 1,309 | 8 and 0 | Passed |
| `-seed 106 -acts dials -faulty dark` | 28 | 7,047 | 48 and 0 | Passed |
| `-seed 107 -acts indexers-away -faulty dark` | 91 | 35,535 | 50 and 0 | `D48/after-restore` 1, `D71/held-once` 40,534, `D73/missed` 2,882, `D74/holes` 2 |
| `-seed 108 -acts merchant-old-machine -faulty dark` | 14 | 3,942 | 16 and 0 | Passed |
| `-seed 109 -acts calm -faulty dark` | 12 | 8,842 | 24 and 0 | Passed |
| `-seed 110 -faulty dark` | 205 | 130,422 | 160 and 0 | Passed |
| `-seed 111 -stretch 8 -acts kill-two,wipe,old-disk,pause,split,blackout` | 232 | 43,215 | 217 and 2 | Passed |
| `-seed 112` | 237 | 117,353 | 238 and 10 | Passed |
| `-seed 113 -faulty worst` | 215 | 120,908 | 219 and 0 | Passed |
| `-seed 115 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 55 | 17,020 | 108 and 0 | Passed |
| `-seed 116 -acts hoard -faulty dark` | 52 | 13,848 | 44 and 0 | Passed |
| `-seed 120 -acts hoard -faulty dark` | 56 | 10,286 | 38 and 0 | Passed |
| `-seed 129 -acts download-interrupted -faulty dark` | 61 | 103,394 | 28 and 0 | Passed |

- **Seeds 85 and 86 stopped payments,** as [K10](../bugs/K10-lost-disk-beside-f-silent.md) says. Every breach is of a time limit.
- **Seed 107 lost receipts,** as [K3](../bugs/K3-every-indexer-is-down.md) says. Each indexer lacked 20,267, gave just that number as `missing`, and said `incomplete`. The restored wallet said `unsure`.
- **`hoard` passed on all three seeds, but [K9](../bugs/K9-frozen-accounts-fill-disks.md) is not mended.** The act shows each batch once, and a validator that is short of room gives it no vote. So only 300 to 500 of its 3,000 accounts froze.

A run that stops has no last reads, so most checks are not made on it. To make them, the reviewing model wrote copies of those three acts, which are not kept. Each lets the halt last 40 s, does not count that against any time limit,
and then does what the known issues advise. **Each remedy worked, and every check at rest then held.**

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 117 -acts wipe-then-peer -faulty dark` | 51 | 1,976 | 35 and 1 | Passed |
| `-seed 118 -acts reboot-then-trust -faulty dark` | 51 | 2,240 | 52 and 0 | Passed |
| `-seed 119 -acts hoard-then-raise -faulty dark` | 84 | 12,074 | 20 and 0 | Passed |
| `-seed 121 -acts hoard-then-raise -faulty dark` | 106 | 15,602 | 40 and 0 | Passed |

- **Seed 117** brought a dark validator back, and **seed 118** ran `lantern trust`. In neither was the harmed validator ready before that.
- **Seeds 119 and 121** raised the budgets from 4 to 64 MiB, and were held to the new one from then on. The first showed a batch whenever all were ready, and froze 600 accounts: three validators stayed full, and payments came in fits.
  The second showed each batch until it had votes, and froze 650. All five honest validators then said `full` from 35 s until the remedy at 90 s. That is K9.

These are of later code. Fixes that came after `f121c60` are in none of them, and its liars were those of `ae7719e`.

| Commit | Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|---|
| `ae7719e` | `-seed 123 -acts reboot,reboot-all` | 51 | 8,246 | 24 and 0 | Passed |
| `ae7719e` | `-seed 124 -acts old-disk-cut,wipe-clock-behind,old-disk-cut,wipe-clock-behind` | 52 | 11,570 | 44 and 4 | Passed |
| `ae7719e` | `-seed 122` | 230 | 116,327 | 261 and 9 | Passed |
| `ae7719e` | `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 66 | 71,267 | 46 and 0 | Passed |
| `ae7719e` | `-seed 125 -acts reboot-old-disk` | 73 | 2,458 | 56 and 1 | Passed |
| `ae7719e` | `-seed 126 -acts lopsided -faulty dark` | 54 | 1,334 | 10 and 0 | Passed |
| `ae7719e` | `-seed 128 -acts dials -faulty dark` | 29 | 8,305 | 44 and 0 | Passed |
| `ae7719e` | `-seed 129 -acts download-interrupted -faulty dark` | | | | Could not be played: [Z150](../bugs/Z150-no-download-to-interrupt.md) |
| `ae7719e` | `-seed 130 -acts padded -faulty dark` | 44 | 36,380 | 88 and 0 | Passed |
| `ae7719e` | `-seed 127 -faulty worst` | 246 | 131,741 | 174 and 0 | Passed |
| `ae7719e` | `-seed 104 -acts download-interrupted -faulty dark` | | | | Could not be played: [Z150](../bugs/Z150-no-download-to-interrupt.md) |
| `ae7719e` | `-seed 129 -acts download-interrupted -faulty dark` | 41 | 125,027 | 16 and 0 | Passed (the mended act) |
| `ae7719e` | `-seed 104 -acts download-interrupted -faulty dark` | 41 | 125,029 | 26 and 0 | Passed (the mended act) |
| `f121c60` | `-seed 132 -acts merchant-old-machine -faulty dark` | 15 | 3,671 | 38 and 0 | Passed |
| `f121c60` | `-seed 131` | 226 | 110,644 | 207 and 8 | Passed |
| `f121c60` | `-seed 134 -acts reboot,reboot-all` | 53 | 9,031 | 24 and 0 | Passed |
| `f121c60` | `-seed 135 -acts wallet-lost,rot -faulty dark` | 21 | 6,038 | 44 and 0 | Passed |
| `f121c60` | `-seed 133 -faulty fickle` | 213 | 143,381 | 194 and 0 | `D20/expired-at-once` 1 |

- **Seed 133 failed, and stands.** A resend was told `receipt_expired` 4.4 s after it was signed, where the check allows that only after 5 s. The run began with `fill`, and 17,761 transfers were signed in the 5 s before, against budgets of 4 MiB.
  Every honest validator had been full, and had made a checkpoint a second earlier, after which the stores shrank. D20 holds only while a receipt is in the log, and this check does not ask whether it was pruned.
  So we take it for a true answer, though the pruning is inferred from those sizes and times. The payer had its receipt, and both indexers held the transfer. The check was left as it is. [Later runs watched the pruning](#a-receipt-that-expires-within-five-seconds).
- **`download-interrupted` twice could not be played,** which was the act's fault: [Z150](../bugs/Z150-no-download-to-interrupt.md). Those two seeds were played again once it was mended, and one of them on `bbf38ff` before, to compare.
- **After `reboot-all`, payments waited up to 19 s** in each of its three runs. [The runbook](../../docs/operating.md#after-a-reboot) says that validators take about 16 s to vote again.
- **The nodes' logs** hold no panic. Each kind of warning and error in them was read, but for the runs that could not be played. Only Byzantine validators were accused of signing twice.

## On `dce7b7c`

This is a release build, made after the last fix. Another independent model played every act on it, two runs at a time, each on five cores that were set aside for it. The excuses are the same two.
No run had a stall, and no check was found unable to fail. These are all 55 runs, but for [34 later ones](#a-receipt-that-expires-within-five-seconds), and none was repeated. 51 passed. **No run found money spent twice, or a payment reversed.**

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 202` | 239 | 109,023 | 255 and 9 | Passed |
| `-seed 201` | 255 | 120,184 | 270 and 9 | Passed |
| `-seed 203` | 230 | 110,654 | 278 and 8 | Passed |
| `-seed 204` | 229 | 120,921 | 222 and 10 | Passed |
| `-seed 205` | 219 | 114,246 | 266 and 7 | Passed |
| `-seed 206 -faulty dark` | 189 | 126,019 | 209 and 0 | Passed |
| `-seed 207 -faulty worst` | 213 | 123,670 | 250 and 0 | Passed |
| `-seed 208 -faulty fickle` | 216 | 135,071 | 206 and 0 | Passed |
| `-seed 209 -acts reboot,reboot-all` | 49 | 8,190 | 20 and 0 | Passed |
| `-seed 210 -acts old-disk-cut` | 16 | 10,178 | 12 and 0 | Passed |
| `-seed 211 -acts old-disk-cut` | 18 | 5,133 | 14 and 1 | Passed |
| `-seed 212 -acts old-disk-cut` | 18 | 5,068 | 20 and 1 | Passed |
| `-seed 213 -acts old-disk-cut` | 18 | 3,924 | 10 and 1 | Passed |
| `-seed 214 -acts old-disk-cut` | 17 | 2,211 | 18 and 1 | Passed |
| `-seed 215 -acts wipe-clock-behind` | 18 | 4,469 | 30 and 1 | Passed |
| `-seed 216 -acts wipe-clock-behind` | 22 | 4,563 | 26 and 1 | Passed |
| `-seed 217 -acts wipe-clock-behind` | 18 | 5,468 | 12 and 1 | Passed |
| `-seed 218 -acts wipe-clock-behind` | 19 | 5,667 | 16 and 1 | Passed |
| `-seed 219 -acts wipe-clock-behind` | 19 | 4,424 | 16 and 1 | Passed |
| `-seed 9 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 59 | 70,879 | 46 and 0 | Passed |
| `-seed 220 -acts reboot-old-disk` | 72 | 1,977 | 55 and 1 | Passed |
| `-seed 221 -acts merchant-old-machine -faulty dark` | 15 | 3,231 | 30 and 0 | Passed |
| `-seed 222 -acts wallet-lost -faulty dark` | 11 | 1,860 | 22 and 0 | Passed |
| `-seed 223 -acts rot -faulty dark` | 15 | 10,675 | 18 and 0 | Passed |
| `-seed 224 -acts calm -faulty dark` | 12 | 8,940 | 30 and 0 | Passed |
| `-seed 225 -acts lopsided -faulty dark` | 52 | 1,523 | 6 and 0 | Passed |
| `-seed 226 -acts padded -faulty dark` | 49 | 37,712 | 70 and 0 | Passed |
| `-seed 227 -acts download-interrupted -faulty dark` | 44 | 116,602 | 22 and 0 | Passed |
| `-seed 228 -acts dials -faulty dark` | 30 | 7,667 | 48 and 0 | Passed |
| `-seed 229 -acts silent-gateways -faulty dark` | 18 | 4,248 | 24 and 0 | Passed |
| `-seed 230 -acts replaying-gateway -faulty dark` | 19 | 4,771 | 24 and 0 | Passed |
| `-seed 231 -acts babbling-gateway -faulty dark` | 15 | 5,187 | 26 and 0 | Passed |
| `-seed 232 -acts false-delivery -faulty dark` | 11 | 1,232 | 6 and 0 | Passed |
| `-seed 233 -acts preflights -faulty dark` | 58 | 17,746 | 106 and 0 | Passed |
| `-seed 234 -acts bursts -faulty dark` | 59 | 18,287 | 114 and 0 | Passed |
| `-seed 235 -acts indexers-away -faulty dark` | 80 | 32,930 | 70 and 0 | `D71/held-once` 38,096, `D73/missed` 2,546, `D74/holes` 2, `P5/late` 1 |
| `-seed 236 -acts hoard -faulty dark` | 55 | 12,245 | 48 and 0 | Passed |
| `-seed 237 -acts wipe-beside-faulty -faulty dark` | 123 | 1,360 | 0 and 0 | `D17/slow-read` 43, `D6/hung` 1, `P10/never-back` 1, `P5/late` 32 |
| `-seed 238 -acts reboot-beside-faulty -faulty dark` | 127 | 2,441 | 0 and 0 | `D17/slow-read` 61, `D6/hung` 1, `P10/never-back` 1, `P5/late` 39 |
| `-seed 239 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 68 | 21,853 | 120 and 0 | Passed |
| `-seed 240 -faulty fickle -acts fill,fill` | 61 | 72,933 | 38 and 0 | Passed |
| `-seed 241 -faulty fickle -acts fill,fill` | 44 | 72,713 | 32 and 0 | `D20/expired-at-once` 1 |
| `-seed 242 -faulty fickle -acts fill,fill` | 47 | 76,871 | 40 and 0 | Passed |
| `-seed 243 -faulty fickle -acts fill,fill` | 46 | 72,114 | 44 and 0 | Passed |
| `-seed 250 -faulty fickle -acts fill,fill` | 41 | 70,877 | 36 and 0 | Passed |
| `-seed 251 -faulty fickle -acts fill,fill` | 59 | 74,141 | 34 and 0 | Passed |
| `-seed 252 -faulty fickle -acts fill,fill` | 42 | 76,361 | 32 and 0 | Passed |
| `-seed 253 -faulty fickle -acts fill,fill` | 58 | 71,647 | 42 and 0 | Passed |
| `-seed 254 -faulty fickle -acts fill,fill` | 47 | 77,036 | 50 and 0 | Passed |
| `-seed 255 -faulty fickle -acts fill,fill` | 44 | 71,501 | 40 and 0 | Passed |
| `-seed 256 -faulty fickle -acts fill,fill` | 45 | 73,774 | 26 and 0 | Passed |
| `-seed 257 -faulty fickle -acts fill,fill` | 50 | 71,193 | 48 and 0 | Passed |
| `-seed 258 -faulty fickle -acts fill,fill` | 52 | 73,287 | 48 and 0 | Passed |
| `-seed 259 -faulty fickle -acts fill,fill` | 39 | 70,701 | 26 and 0 | Passed |
| `-seed 260 -faulty fickle -acts fill,fill` | 49 | 72,170 | 42 and 0 | Passed |

- **Seeds 237 and 238 stopped payments,** as [K10](../bugs/K10-lost-disk-beside-f-silent.md) says. The harmed validator logged that it was recovering, or doubting, and waited for a quorum of peers. A run that stops has no last reads, so most checks were not made on these.
- **Seed 235 lost receipts,** as [K3](../bugs/K3-every-indexer-is-down.md) says, and both indexers reported holes. Its `P5/late` is new in that act, but has the cause of the earlier runs' `D48/after-restore`.
  A wallet was put back to a copy that lacked slots 60 to 79, and neither indexer had those. It then answered `unsure`, and signed nothing. This time that met a new payout, and not a repeated one.
- **Seed 236 does not clear [K9](../bugs/K9-frozen-accounts-fill-disks.md).** Every honest validator was full at times, but `hoard` shows each batch only once, and none stayed full.
- **Seed 241 failed, and stands.** See [below](#a-receipt-that-expires-within-five-seconds).
- **In seed 209, payments waited up to 17 s** for validators that had rebooted. No act reboots them all in quick succession, so none shows [Z200](../bugs/Z200-power-cuts-in-quick-succession.md).
- **The nodes' logs** hold no panic. Each kind of warning and error in them was read, and fits a fault that was played. Only Byzantine validators were accused of signing twice, or of sending an invalid message.

### A receipt that expires within five seconds

Seeds 240 to 243 were chosen to bring back seed 133's failure, and 241 did. A resend was told `receipt_expired` 3.7 s after it was signed. Over 9,000 later transfers had been confirmed by then, and a checkpoint had come 1.4 s before.
The payer had its receipt, and both indexers held the transfer. D20 is broken only if the logs were not pruned, and `D20/expired-at-once` assumes that none is pruned within 5 s.

The check deletes the stores even of a run that fails, and they would have been pruned again by its end. So in seeds 250 to 260 a watcher, which is not kept, held each segment of each log open, and noted when it was deleted.
We then sought transfers in those segments by their references.

- **The check's assumption is false in these runs.** Of 3,965 payments that we sampled, 981 were gone from all five honest validators' logs within 5 s of being signed. The quickest took 2.4 s.
- **Each `receipt_expired` came after the pruning.** There were 174 for slots with one signed transfer. Before each, every honest validator had deleted the segment in which it first logged that transfer.
  Some transfers were in later segments too. We took those copies for resends of a settled slot, and did not decode them.

None of the 174 was a resend within 5 s. So another independent model made 34 more watched runs of `-faulty fickle -acts fill,fill` on `dce7b7c`, three at a time on ten cores, with the same two excuses. None was repeated, and 28 passed.
Seeds 300 to 322 used the check as it is, and **none of those 23 brought the failure back.** Seeds 350 to 360 used a copy, which is not kept. It differed only in resending payments that were confirmed 2.5 to 4.8 s before, and not those of any age. These six failed:

| Seed | Check | Broken, and how often | Why |
|---|---|---|---|
| 300 | As it is | `D6/exit` 1 | The reviewing model's mistake. A paused gateway died of `SIGHUP` at the moment when we ended the shell that had started the run |
| 308 | As it is | `D27/over-budget` 1 | A store was 11% over its 4 MiB |
| 352 | The copy | `D20/expired-at-once` 5 | Three transfers, 3.4 to 4.0 s old |
| 358 | The copy | `D27/over-budget` 5 | At most 2% over |
| 359 | The copy | `D27/over-budget` 1 | 14% over |
| 360 | The copy | `D20/expired-at-once` 1 | One transfer, 4.6 s old |

Each store that was over its budget had just logged `settling beyond the budget`, which is [Z12](../bugs/Z12-leeway-beyond-the-budget.md). For seeds 352 and 360, we decoded every record that the five honest validators had logged, and counted each certificate's votes for the transfer.

- **All six answers were true.** Each honest validator had deleted the entry that certified the transfer, or that entry's batch, 0.76 to 1.72 s before the client had the answer. Two ways of aligning the watcher's clock with the check's agreed within 0.04 s.
- **No later copy was a receipt.** Resends had put all four transfers in later batches, which were logged. But no certificate of those had the five votes for that transfer that a receipt needs.

So it is shown that `D20/expired-at-once` raises false alarms under these flags, and in no watched run was it right. **The pruning in seeds 133 and 241 themselves was not observed,** and cannot be now.
We hold both for false alarms too, but that is by likeness. The check was left as it is. Expect one now and then where `fill` meets fickle validators.

## The list and its check, against the originals

The reviewing model read every line that differs from those of the outside testing. **No promise was dropped or weakened.** The list differs by one link, and by D81 to D94, which are new. No check, act, limit or default was removed or loosened.
`D71/denies` allows "not yet" for a minute after an indexer's own fault, but the original ignored that answer altogether. `D86/delivered` may go untested in a default run, but it is new. [The changed tests](../replaced-tests.md#a-last-reading-of-the-repairs-and-of-what-stayed-narrower) have their verdicts too.

## What became of W1 to W22

Those mark [where a document weakened a promise](promises-as-they-stood.md#where-the-documents-weaken-or-contradict). This is by reading the documents and [the bugs' pages](../bugs/README.md), which say how far each is mended.
Whatever is left of a bug is in [the known issues](../../README.md#known-issues). [The list itself](promises-as-they-stood.md#what-became-of-each) has a later table, up to W25.

| Mark | Its bugs | Note |
|---|---|---|
| W1 | V1 | "Known limits" no longer lists it |
| W2 | J22 | |
| W3 | L3 | Mended among 16 validators. **D4 has not been run at full size on the mended code** |
| W4 | Z71, Z72, V6, K8, L2 | Load above capacity and slow links were in no list, and are now Z71 and Z72. D29 itself lets a wrong clock cost liveness |
| W5 | J3 | A transfer whose every holder loses its disk exists nowhere, and leaves no account stuck |
| W6 | J12 | |
| W7 | J21 | |
| W8 | V5, V8, R1, X4, L5 | The check holds catching up to 60 s. The pause to install a checkpoint is within that |
| W9 | K10, V3, V7 | |
| W10 | I9 | |
| W11 | K5, K6, M2, M4, Z50 | |
| W12 | K3 | |
| W13 | K9, L6, Z71 | Crowding out from many addresses was in no list, and is now Z71 |
| W14 | J3, J9, L2, L5 | |
| W15 | K12, K8 | A validator also exceeds its budget on purpose, which K12's row now says. No test is expected to fail for that part |
| W16 | V2, V6, N3 | |
| W17 | L2, X5 | |
| W18 | G1, K11, C15, Z48 | A stored cursor could still hide a payment, which was in no list. That is Z48 |
| W19 | C2, C4, K4, Z42 | |
| W20 | M6, M9 | Gateways that hide a payment from a busy shop were in no list. That is Z58 |
| W21 | K3, I4, J15, Z61 | |
| W22 | J20 | |

["Known limits"](../../docs/security.md#known-limits) had listed V1, J21, J22, Z50, L6 and the unbounded delays of reads and checkpoints. It now keeps only what breaks no promise.
