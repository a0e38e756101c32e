# Full size, with 0.4.0 beside 0.3.0

> 2027-01-10, `be6311f2`. **A record.**

## The questions

A quorum waits for the slowest of 67 machines, and 32 cores carry 100 validators at only 500 transfers a second. So the smallest cluster that answers has a machine for each honest validator.

1. Does 0.4.0 start and run among 100, with 40 million wallets? Its recovery has never run there.
2. Which of the gains on one machine hold there, and what is the next bottleneck: with 33 dark, under attack, beside a slow validator, and while keys change?
3. Does the thread that touches memory ahead cause the hiccups? Half of the validators run without it.
4. Then, on the final code, with 0.3.0 in turn on the same machines: what are the figures?

Two clusters took 204 and 380 core-hours. Both were Zen 4 with IFMA, and had [the manual's machines and commands](../../docs/performance.md#how-it-is-measured). Liars shared honest validators' machines.
**The limit is 223 ms:** the round trip between the two furthest regions, and one sync. In every run below each payment was confirmed, no promise broke, and at least 67 ledgers were compared.

**Two more runs were void by our own mistakes,** each the first on its cluster. In seed 9101 a set-up step that was still running stopped a validator. In seed 9201 the load was due before the machines were ready, and half of its shards never began.

## Before: `6b8a55a2`, on an earlier cluster

| Times in ms | Dark, 9004 | Dark, 9006 | Dark, 9008 | Attack, 9001, liars apart | Attack, 9002 |
|---|---|---|---|---|---|
| **How long:** p50; p99; the slowest | 299; **1,344**; 6,566 | 291; **729**; 1,658 | 270; **434**; 1,089 | 381; **1,376**; 7,898 | 352; **1,409**; 7,598 |
| A tap; a read: p99 | 2,884; 2,458 | 1,704; 1,524 | 1,081; 1,278 | 3,441; 4,063 | 4,063; 4,784 |
| The vote is back: half / 90% / the last | 126 / 211 / 280 | 120 / 202 / 250 | 120 / 202 / 225 | 144 / 227 / 351 | 142 / 230 / 323 |
| The same, for the slowest 1% | 214 / 302 / 759 | 135 / 216 / 610 | 162 / 241 / 349 | 174 / 268 / 928 | 272 / 443 / 1,008 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 88; 19; 4; 2; 1 | 88; 11; 4; 2; 1 | 88; 12; 3; 1; 1 | 89; 26; 6; 3; 3 | 89; 24; 7; 3; 4 |
| **Why the last were last:** one validator, for this much of the slowest 1% | 90%, on the way out | 80%, on the way out | 52%, by distance | 88%, in every stage | 82%, on the way out |

## Half way: `2e467ad2`, on the first cluster

The odd machines ran with no `heap` thread.

| Times in ms | Dark | Attack | Asia cut off for 8 s |
|---|---|---|---|
| Seed; seconds; checkpoints | 9102; 35; 0 | 9103; 33; 0 | 9104; 44; 0 |
| **How long:** p50; p99; the slowest | 266; **729**; 1,683 | 332; **786**; 2,537 | 299; **9,830**; 16,352 |
| That p99, over the limit | 3.3 | 3.5 | 44.1 |
| The worst shard's p99 | 1,016 | 918 | 11,403 |
| A tap: p50; p99 | 557; 893 | 664; 1,196 | 631; 12,190 |
| A read; an abandoned transfer: p99 | 1,360; 1,065 | 7,864; 2,884 | 13,632; 10,093 |
| Refused; sent again | 0; 56,216 | 0; 65,231 | 0; 941,381 |
| **Phases,** half / 90% / the last: the least | 93 / 185 / 186 | 95 / 186 / 188 | 138 / 365 / 398 |
| Arrived | 59 / 101 / 112 | 66 / 107 / 126 | 102 / 242 / 271 |
| Verified | 62 / 104 / 117 | 73 / 115 / 162 | 110 / 250 / 306 |
| Locked | 64 / 105 / 119 | 76 / 122 / 194 | 115 / 261 / 348 |
| Synced | 66 / 106 / 121 | 78 / 125 / 198 | 116 / 262 / 351 |
| The vote is back | 120 / 205 / 221 | 139 / 221 / 291 | 198 / 451 / 538 |
| The same, for the slowest 1% | 243 / 392 / 622 | 177 / 270 / 534 | 1,658 / 2,110 / 2,292 |
| The gateway's queue: mean; slowest 1% | 22; 121 | 36; 284 | 1,192; 8,037 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 88; 14; 3; 1; 1 | 90; 19; 6; 2; 4 | 145; 38; 6; 1; 6 |
| µs a transfer: a validator; its rules; gateways | 12.3; 2.14; 73 | 15.0; 2.83; 82 | 11.2; 2.22; 79 |
| **Why the last were last:** the validator most awaited by the slowest 1% | 76, for 33%: `way_back` | 55, for 25%: `round_trip` | 58, for 20%: `round_trip` |
| Stolen, %: the median machine; the worst; the worst second | 5; 26; 52 | 7; 21; 38 | 4; 12; 32 |

- **The dark run's tail was a gateway,** which lost a quarter of its time. Its region's three shards had a p99 of 885 to 1,016, and the other nine 266 to 369. Its wallets look for a spare only after 0.4 s, [for the sake of two devices](../decisions/a-starved-gateway.md). We left that.
- **The `heap` thread helps** ([Z5701](../bugs/Z5701-are-the-hiccups-our-own.md)). Under attack, the half without it gave the last vote for 91% of payments. In the dark run it was 53%.

## After: `be6311f2`, in turn with `6b8a55a2` on the second cluster

The seeds give the order. What ships differs only in wallets' and shops' fixes, and in one check of a quiet read's number.

### With 33 dark

| Times in ms | 0.4.0 | **0.3.0** | 0.4.0 | 0.4.0 |
|---|---|---|---|---|
| Seed; seconds; checkpoints | 9202; 45; 0 | 9207; 45; 0 | 9208; 85; 1 | 9210; 45; 1 |
| **How long:** p50; p99; the slowest | 270; **393**; 1,006 | 250; **336**; 874 | 258; **459**; 1,555 | 250; **324**; 845 |
| That p99, over the limit | 1.8 | 1.5 | 2.1 | 1.5 |
| The worst shard's p99 | 438 | 369 | 520 | 344 |
| A tap: p50; p99 | 557; 754 | 688; 877 | 541; 868 | 512; 647 |
| A read; an abandoned transfer: p99 | 1,311; 1,081 | 1,196; 1,016 | 1,294; 1,098 | 1,245; 1,016 |
| Refused; sent again | 0; 7 | Not counted; 0 | 0; 296 | 0; 0 |
| **Phases,** half / 90% / the last: the least | 92 / 185 / 186 | 92 / 184 / 185 | 92 / 184 / 185 | 92 / 184 / 185 |
| Arrived | 56 / 98 / 110 | 55 / 96 / 105 | 55 / 97 / 106 | 55 / 97 / 105 |
| Verified | 60 / 101 / 116 | 58 / 99 / 109 | 59 / 100 / 111 | 59 / 99 / 109 |
| Locked | 62 / 102 / 121 | 60 / 100 / 111 | 60 / 100 / 114 | 60 / 100 / 110 |
| Synced | 63 / 103 / 126 | 62 / 101 / 114 | 62 / 102 / 121 | 61 / 101 / 112 |
| The vote is back | 115 / 200 / 225 | 113 / 197 / 210 | 113 / 197 / 217 | 113 / 197 / 208 |
| The same, for the slowest 1% | 118 / 231 / 321 | 130 / 230 / 265 | 122 / 208 / 512 | 136 / 229 / 254 |
| The gateway's queue: mean; slowest 1% | 24; 87 | 18; 81 | 21; 90 | 17; 78 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 88; 10; 3; 1; 1 | 88; 8; 3; 1; 1 | 88; 8; 3; 1; 1 | 88; 8; 3; 1; 1 |
| µs a transfer: a validator; its rules; gateways | 11.3; 1.88; 73 | 11.7; 2.20; 94 | 11.8; 1.93; 72 | 12.1; 2.01; 75 |
| **Why the last were last:** the validator most awaited by the slowest 1% | 91, for 54%: `round_trip` | 79, for 21%: `round_trip` | 37, for 56%: `sync` | 85, for 8%: `round_trip` |
| Stolen, %: the median machine; the worst; the worst second | 5; 14; 29 | 5; 16; 31 | 5; 30; 51 | 5; 11; 30 |

**This does not show that payments got quicker.** The one control met no hiccup, and did as well as our best run. It shows a quicker tap, gateways that cost a fifth less, and a rules' thread that costs a tenth less.

### Under attack

| Times in ms | 0.4.0 | **0.3.0** | 0.4.0 | 0.4.0 |
|---|---|---|---|---|
| Seed; seconds; checkpoints | 9203; 45; 0 | 9204; 45; 0 | 9205; 85; 1 | 9206; 45; 0 |
| **How long:** p50; p99; the slowest | 365; **1,409**; 5,604 | 369; **2,097**; 12,143 | 418; **7,144**; 10,228 | 315; **885**; 3,240 |
| That p99, over the limit | 6.3 | 9.4 | 32.0 | 4.0 |
| The worst shard's p99 | 1,704 | 3,048 | 7,602 | 1,081 |
| A tap: p50; p99 | 705; 1,475 | 1,950; 4,391 | 811; 10,879 | 647; 1,442 |
| A read; an abandoned transfer: p99 | 4,391; 3,310 | 12,714; 7,668 | 12,190; 7,471 | 3,572; 2,622 |
| Refused; sent again | 5,370; 378,866 | Not counted; 367,962 | 17; 779,166 | 0; 111,892 |
| **Phases,** half / 90% / the last: the least | 94 / 186 / 189 | 95 / 186 / 189 | 93 / 185 / 187 | 93 / 186 / 187 |
| Arrived | 65 / 105 / 148 | 66 / 106 / 132 | 71 / 117 / 160 | 62 / 100 / 119 |
| Verified | 72 / 113 / 192 | 74 / 115 / 196 | 82 / 131 / 234 | 69 / 106 / 151 |
| Locked | 75 / 121 / 237 | 78 / 125 / 272 | 87 / 149 / 301 | 71 / 111 / 183 |
| Synced | 77 / 123 / 250 | 80 / 128 / 283 | 89 / 154 / 392 | 72 / 113 / 189 |
| The vote is back | 137 / 219 / 366 | 142 / 223 / 372 | 151 / 246 / 469 | 133 / 210 / 285 |
| The same, for the slowest 1% | 196 / 314 / 1,240 | 205 / 316 / 865 | 182 / 304 / 446 | 154 / 236 / 709 |
| The gateway's queue: mean; slowest 1% | 58; 436 | 107; 1,201 | 766; 6,852 | 40; 381 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 90; 16; 7; 2; 3 | 90; 18; 8; 3; 5 | 90; 24; 9; 2; 7 | 89; 13; 6; 2; 3 |
| µs a transfer: a validator; its rules; gateways | 14.5; 2.72; 91 | 17.8; 3.05; 111 | 14.6; 2.70; 91 | 14.9; 2.76; 87 |
| **Why the last were last:** the validator most awaited by the slowest 1% | 67, for 50%: `way_out` | 19, for 90%: `verify_wait` | 67, for 24%: `round_trip` | 79, for 78%: `way_back` |
| Stolen, %: the median machine; the worst; the worst second | 7; 23; 42 | 7; 30; 40 | 7; 22; 47 | 7; 29; 50 |

The control was too short for a checkpoint, so the long run has none to compare with.

### The hard cases, with 33 dark

One run each, of 0.4.0 alone, since our allowance had no room for controls. `lantern-lab steal --percent 50` robbed validator 59.

| Times in ms | Robbed from second 6 to 11. Asia cut off from 19 to 27 | Robbed throughout | 33 new keys at second 10 | 300,000 a second |
|---|---|---|---|---|
| Seed; seconds; checkpoints | 9209; 42; 0 | 9211; 30; 0 | 9213; 55; 1 | 9212; 30; 1 |
| **How long:** p50; p99; the slowest | 291; **10,093**; 15,377 | 258; **365**; 944 | 270; **1,147**; 2,276 | 287; **488**; 1,408 |
| That p99, over the limit | 45.3 | 1.6 | 5.1 | 2.2 |
| The worst shard's p99 | 11,141 | 402 | 1,262 | 631 |
| A tap: p50; p99 | 639; 13,369 | 541; 688 | 565; 1,819 | 582; 795 |
| A read; an abandoned transfer: p99 | 17,564; 14,156 | 1,311; 1,032 | 1,819; 1,868 | 1,376; 1,098 |
| Refused; sent again | 0; 286,677 | 0; 4 | 0; 11,889 | 0; 18,734 |
| **Phases,** half / 90% / the last: the least | 129 / 322 / 360 | 92 / 184 / 185 | 88 / 182 / 185 | 92 / 185 / 186 |
| Arrived | 90 / 272 / 300 | 55 / 96 / 108 | 59 / 98 / 110 | 63 / 103 / 113 |
| Verified | 98 / 280 / 354 | 59 / 99 / 114 | 64 / 103 / 126 | 71 / 109 / 124 |
| Locked | 102 / 290 / 423 | 60 / 100 / 117 | 66 / 105 / 138 | 73 / 111 / 135 |
| Synced | 103 / 292 / 426 | 62 / 101 / 119 | 68 / 107 / 154 | 75 / 113 / 137 |
| The vote is back | 178 / 453 / 572 | 112 / 197 / 218 | 124 / 202 / 239 | 132 / 210 / 229 |
| The same, for the slowest 1% | 1,275 / 2,680 / 2,838 | 154 / 223 / 304 | 154 / 221 / 740 | 166 / 251 / 414 |
| The gateway's queue: mean; slowest 1% | 1,467; 7,490 | 20; 80 | 40; 445 | 32; 123 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 132; 39; 6; 1; 5 | 88; 8; 3; 1; 1 | 85; 12; 5; 2; 2 | 88; 15; 7; 2; 2 |
| µs a transfer: a validator; its rules; gateways | 11.2; 2.10; 78 | 11.6; 1.86; 71 | 12.4; 2.11; 75 | 8.2; 1.37; 42 |
| **Why the last were last:** the validator most awaited by the slowest 1% | 5, for 37%: `rules_wait` | 59, for 82%: `round_trip` | 19, for 75%: `sync` | 5, for 60%: `rules_wait` |
| Stolen, %: the median machine; the worst; the worst second | 4; 10; 13 | 5; 11; 19 | 6; 15; 64 | 5; 12; 23 |

## Against the aims

| Case | The aim | The result |
|---|---|---|
| 33 dark | 446 in every run | 393, **459** and 324 |
| Under attack | 700, and a second at the least | **1,409, 7,144 and 885** |
| From the tap, with 33 dark | 800 | 754, **868** and 647 |
| Half of a validator's cores for 5 s | Nobody refused, or over 2 s | Nobody was refused, and the slowest took 850 |
| Half throughout | 1,000 | 365 |
| A region cut off for 8 s | Normal in 8 s | **p99 was under a second after 10 s,** where it had taken 14 |
| 33 new keys | The worst ten seconds within 2 s | 1,376, which was a slow disk before the change. From the change on, no second's p99 passed 713 |
| The highest rate | 300,000 within a second | 488. **We did not go on to where it gives way.** Drains peaked at 370,000 to 400,000 a second |
| The rules' thread | 1.0 µs | **1.9 to 2.0,** and 1.4 at 300,000 |

The two rows on a robbed validator may be easy ones: the median validator is over half idle, and 0.3.0 did not run them.

## Each change by itself

No change ran alone at full size. These pages have each one's gain on one machine, and what failed.

| Change | Its gain |
|---|---|
| [A dip is no overload](../decisions/dips.md) | p99 after a dip of 4 s fell from 6 or 7 s to 3.1 to 3.5 |
| [Quiet reads](../decisions/quiet-reads.md) | 140 to 160 ms off a tap |
| [Tables for votes, and a kernel for AVX2](../decisions/what-a-signature-costs.md) | A fifth off gateways. A third off a validator without IFMA, and nothing with it |
| [Votes leave from the log's thread](../decisions/votes-leave-from-the-log.md) | 7% of the rules' thread |
| [Cheaper reads](../decisions/cheaper-reads.md) | 7% of that thread |
| [Refusing before checking, and a share for finishing](../decisions/cheap-under-attack.md) | Two fifths off a validator beside hostile senders. The share showed no gain in p99 |
| [Rounds leave newcomers out](../decisions/paying-beside-newcomers.md) | Among 16, the worst ten seconds took about 1 s, where they took 0.6 to 6.8. One run among 31 was worse |

We feared that the share for finishing would slow reads. Their p99 under attack was 4.4 and 3.6 s with it (and 12.2 in the run whose syncs stalled), 7.9 without it on the other cluster, and 12.7 for 0.3.0. So it stays.

## What stands in the way

| Case | The obstacle | The measurement |
|---|---|---|
| A long run | **Syncs that stall** ([Z7550](../bugs/Z7550-syncs-stall-around-checkpoints.md)) | With 33 dark, the slowest 1% spent 369 ms on a sync. Under attack, syncs of a second stopped all receipts twice |
| The attack | The slowest machines have little to spare, so a short stall drains slowly. The first nine seconds are the worst, and we did not trace why | In seed 9203 those had a p99 of up to 2.4 s, and the rest 446 to 1,008. The worst validator's verifying threads ran for 161% of a core, and waited for 271% |
| A cut | A backlog of 1.2 million, and the slowest rules' thread | The first second is lost. It then drained at 260,000 to 400,000 a second, of which 150,000 were new. Validator 5's rules were awaited by 37% of the slowest 1% |
| The peak | That same thread | At 300,000 it was 65% busy, and awaited by 60% of the slowest 1%. Its profile is flat, so the next step is to split the ledger among threads |
| Reads | They wait for abandoned transfers to be finished, by our reading | With 33 dark a read's p99 is 1.3 s, as it was, and an abandoned transfer's 1.1 |

## On one machine

The builds took turns on 32 idle cores of a Zen 3, without IFMA. [The manual](../../docs/performance.md#on-one-machine) has three of the four parts.
The fourth was a dip: one validator of a bare quorum lost nine tenths of its one core for 4 s, at 40,000 a second. p99 was 4,784, 4,588 and 7,995 ms for 0.3.0, and 3,867, 3,867 and 3,703 for 0.4.0. Part of that is cheaper signatures, since 0.3.0 could not keep up there even before the dip.

These scenarios ran unchanged, once each, on 32 idle cores of a Zen 5 with IFMA. Every promise held, and nobody was refused.

| Scenario | Result |
|---|---|
| `split` | Passed, narrowly. The slowest payment took 19.5 s, against a limit of 20 |
| `freeze` | Passed. It drained at 1.12 of its measured capacity. [Before this work it halted for good](../bugs/Z7091-two-pauses-beside-f-dark.md), which no test had noticed |
| `partition` | **Missed.** It drained at 0.867 of capacity, against 0.9. Its first second brought 50,000 receipts, and the next two 101,000 and 113,000. New links and one vote take that half second ([J19](../bugs/J19-slow-drains.md)) |

`every-fault` passed on 16 of those cores at `3d85936a` and at `be6311f2`, where the slowest payment took 8.6 and 8.9 s.
