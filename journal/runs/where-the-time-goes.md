# Where the time goes

> 2027-01-10, `c296ccb9`. **A record.**

## The question

Since 0.2.0 the payment feed, siblings, overload and recovery have all been rebuilt, and none of that has run at full size.
How far is a payment from the least time that these machines could need? Is the rest common to all validators, or the tail of a few? And what gives first as the load rises?

Every quorum waits for the slowest of 67 machines, and 32 cores carry 100 validators at only 500 transfers a second. So the smallest cluster that answers has a machine for each honest validator, 24 for gateways, and 24 for the load.

## The machines, and the limit

Each honest validator had a virtual machine of eight cores, each gateway six, and each shard of the load four, in four regions with round trips of 65 to 220 ms.
All were AMD EPYC with IFMA, of more than one generation, and shared with other tenants. Idle cores polled. Every run had 100 validators and 40 million wallets, with 1% of senders crashing, 300 reads and 120 SDK payments a second, and no vouches.

**The limit for one payment** is the least round trip to the furthest of its quorum, as each link measured it, plus one sync of about 3 ms. With 33 dark the quorum is all 67, so that is 188 ms for the mean payment.
For p99 it is **223 ms,** since half of all payments start in Europe or Asia, which are 220 ms apart.

**The limit for the rate** is a validator's processor. A signature needs 0.7 µs, by its count of IFMA instructions, and all else about 0.55. So eight cores could settle six million a second. A gateway's link would give out long before that: it sends 117 bytes to each of 67 validators for a transfer.

`phases_ms` in the lab's result gives the phases, and `breakdown` the last voter's stages. Processor time is each thread's `schedstat`, read every second.

## Before any speed work: `c296ccb9`

The lab chose Commonware's verifier, which is three times as fast as the default of that commit.
**The loads' records were lost,** because we fetched four runs' at once and went over a limit on size. So **the checker judged none of these runs,** and the times are the gateways' own, rounded down by up to an eighth, beside one shard in Asia whose last line survived.

| Times in ms | 33 dark, 150,000 a second | 33 dark, 500,000 offered | Asia cut off for 8 s | 33 attacking, hostile senders |
|---|---|---|---|---|
| **How long:** at the gateways, p50; p99 | 295; 852 | 1,180; 7,340 | 426; 10,486 | Lost |
| At a wallet in Asia, p50; p99 | 406; **967** | 21,496; never | 885; 13,369 | 1,008; **6,029** |
| That p99, over the limit | 4.3 | | | 27 |
| Settled a second | All | **270,000** | 230,000 to 280,000 while it drained. Normal after **17 s** | All |
| **Phases** of the mean payment, since its batch left: half of the quorum / 90% / the last | | | | |
| The least that the vote could take | 92 / 185 / 185 | 94 / 186 / 187 | | |
| The batch has arrived | 63 / 103 / 122 | 89 / 133 / 155 | | |
| Verified | 74 / 113 / 170 | 114 / 168 / 377 | | |
| Locked | 76 / 115 / 213 | 124 / 195 / 547 | | |
| Synced | 78 / 118 / 235 | 128 / 202 / 565 | | |
| The vote is back | 140 / 215 / **312** | 192 / 289 / **629** | | |
| The same, for the slowest 1% | 158 / 240 / **700** | 228 / 340 / 678 | 213 / 330 / 600 | |
| Before it left, in the gateway's queue: mean; slowest 1% | 51; 314 | 834; 10,212 | 2,025; 12,252 | |
| **Up to the 90%,** a vote's mean time: distance | 89 | 93 | | |
| Sending, beyond that | 16 | 44 | | |
| Computing | 9 | 19 | | |
| On disk | 2.5 | 4 | | |
| Waiting for a thread | 2 | 15 | | |
| The median validator's machine, %: computing; in the kernel; idle; stolen | 31; 11; 50; 5 | 45; 12; 37; 5 | 28; 10; 57; 4 | 48; 19; 27; 7 |
| Its verifying threads, and its rules, % of a core | 195; 37 | 283; 50 | 172; 36 | 197; 46 |
| **Why the last were last** | Two machines lost 45% and 26% to steal, and were last for 70% of the slowest hundredth | One slower machine was last for 57%. Its verifying threads ran for 364% and waited for 270% | The same machine, for 38% | Not traced. An attacker shares half of the machines, and takes two cores |

**Nine tenths of the quorum are within 30 ms of the limit. The rest of the time is the tail, and the tail is whichever machine is slowest.** With 33 dark its work cannot be spread, moved or repeated, since the quorum needs its own vote.
What is left is to give every validator so little to do that the slowest never queues: at 150,000 a second the median one spent 13 µs a transfer on its verifying threads, and 2.5 in its rules.

The gateway's queue follows from that. When the last voter is late, batches are sent further apart and the window fills, which was 142 ms of the slowest hundredth's 314.
At 500,000, payments also waited 471 ms for the check of their signatures while that thread was a quarter busy, and the engine's busiest function was a lookup in `Holdings`.

Under attack, gateways spent 61% of a core on checking long replies, the hostile senders' transfers took 50 s more to clear, and the network had not come to rest 200 s after the load. We stopped waiting, so no state was taken.

## With our own verifier: `9e631e92`

This commit adds [the verifier](../decisions/own-verifier.md), a heap that is touched ahead, new pacing, compact reads and paying with no read. It ran with the shipped defaults, but for a larger disk budget at a million a second.
It was another cluster of the same shape, so **its slow machines were other ones, and the two tables are no controlled pair.** In both, some machines lacked two of Zen 5's instruction sets, so we take those for Zen 4. 0.2.0 was measured on Zen 5 alone.
The loads' records of the two overloaded runs were again too large to fetch, so those were not judged, and their times are the gateways'.

| Times in ms | 33 dark, 150,000 | 33 dark, 500,000 offered | A million offered | 33 attacking, hostile senders | 33 new keys |
|---|---|---|---|---|---|
| Seed; seconds | 7202; 70 | 7201; 50 | 7203; 25 | 7204; 40 | 7205; 60 |
| **How long:** confirmed, p50; p99 | 299; **655** | 1,311; 16,777 | 1,573; 29,360 | 1,475; **23,855** | 356; 9,175 |
| That p99, over the limit | 2.9 | | | 107 | 41 |
| At the shard in Asia, p99 | 574 | Never | Never | 21,496 | 6,750 |
| Tap; spendable; read; abandoned, p99 | 778; 819; 1,409; 1,245 | | | 25,166; 24,117; 27,263; 12,976 | 7,799; 9,044; 3,441; 4,588 |
| Settled a second | All | **330,000** | 380,000 at best | 130,000 | All |
| The checker | No violation | | | **P5 broke 2,179 times.** No ledger compared | No violation |
| **Phases:** half / 90% / the last | | | | | |
| The least | 92 / 185 / 186 | 94 / 186 / 187 | 95 / 186 / 189 | 98 / 189 / 194 | 87 / 172 / 190 |
| Arrived | 62 / 101 / 123 | 93 / 141 / 191 | 116 / 172 / 269 | 138 / 225 / 351 | 83 / 130 / 198 |
| Verified | 67 / 105 / 132 | 108 / 165 / 346 | 130 / 197 / 408 | 153 / 249 / 435 | 93 / 142 / 222 |
| Locked | 68 / 106 / 142 | 120 / 206 / 541 | 141 / 229 / 558 | 163 / 279 / 534 | 98 / 150 / 248 |
| Synced | 70 / 109 / 152 | 124 / 213 / 575 | 145 / 236 / 596 | 167 / 287 / 556 | 101 / 155 / 257 |
| The vote is back | 129 / 207 / **250** | 189 / 300 / 649 | 212 / 329 / 694 | 245 / 409 / 760 | 162 / 246 / 331 |
| The same, for the slowest 1% | 170 / 259 / **530** | 189 / 298 / 610 | 177 / 282 / 560 | 247 / 401 / 640 | 319 / 472 / 1,329 |
| The gateway's queue: mean; slowest 1% | 32; 131 | 2,314; 17,876 | 5,727; 29,681 | 2,796; 24,498 | 97; 1,215 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 88; 14; 4; 2; 1 | 92; 49; 11; 4; 17 | 92; 74; 10; 4; 15 | 95; 108; 14; 4; 11 | 81; 47; 10; 3; 5 |
| The median validator's verifying threads, and its rules, % of a core | 94; 34 | 162; 56 | 170; 58 | 133; 47 | 100; 42 |
| **Why the last were last** | One machine lost 30% to steal, and was last for 64% of the slowest hundredth | **The rules' thread** of four slower machines was full, with a third of each machine idle | The same, and steal | **The gateways' link threads** ran for 101% and waited for 137%. That lengthened the round trip, and so shut the window | A gateway lost 50% to steal, and its wallets stayed. One validator's link stalled beside a successor |

- **The verifier halved its threads' work,** from 13 to 6.3 µs a transfer at 150,000, and the tail behind the 90% fell from 97 to 43 ms. In the last 17 s, when little was stolen, each second's p99 was 406 to 488.
- **The bottleneck moved to the rules' thread,** at 1.7 µs a transfer. Its profile is flat and mostly cache misses: prefetching accounts 11%, locks 21%, and reads 12%, at only 300 reads a second. We had expected the verifier alone to carry 500,000, because the trial on one Zen 5 did.
- **The attack got worse,** from 6 s to 21 in Asia. Validators had room, and gateways did not.
- **All 33 new keys voted,** 17 to 32 s after the roster opened, which took 2 s. The worst ten seconds had a p99 of 21 s, against an aim of 1. Each successor shared a machine with an honest validator.
- The lab's own load adds 27 ms to the mean and 87 to the slowest hundredth. Its threads waited for a core as long as they ran.

## With a thinner rules' thread: `a536ca7f`

The question: do the changes to the rules' thread and to flooding links move the two bottlenecks above? And how does the network take a cut, a load from one region, and 15,000 reads a second?
The load from one region was dropped, for lack of time. This was a third cluster, with the shipped defaults. Reads need a quorum again (Z4600), and an order's tap reads again, so those figures of `9e631e92` do not stand.

| Times in ms | 33 dark, 150,000 | 33 dark, 300,000 | 33 attacking, hostile senders | Asia cut off for 8 s |
|---|---|---|---|---|
| Seed; seconds | 7302; 70 | 7301; 45 | 7303; 40 | 7304; 35 |
| **How long:** confirmed, p50; p99 | 283; **524** | 451; **2,261** | 1,884; **18,088** | 647; 11,403 |
| That p99, over the limit | 2.3 | 10 | 81 | Normal after **14 s** |
| The best and the worst shard's p99 | 385; 647 | 901; 9,175 | 5,898; 26,214 | |
| Tap; spendable; read; abandoned, p99 | 1,163; 688; 1,327; 1,098 | 4,653; 2,556; 4,784; 2,589 | 27,263; 18,088; 27,787; 14,418 | 14,549; 12,583; 18,612; 12,976 |
| The checker | No violation | No violation | **Void:** no ledger compared | No violation |
| **Phases:** half / 90% / the last | | | | |
| The least | 93 / 185 / 186 | 93 / 185 / 187 | 98 / 187 / 193 | |
| Arrived | 59 / 100 / 116 | 73 / 118 / 158 | 130 / 216 / 409 | |
| Verified | 63 / 104 / 123 | 81 / 126 / 200 | 144 / 237 / 563 | |
| Locked | 64 / 105 / 127 | 87 / 136 / 269 | 154 / 264 / 727 | |
| Synced | 66 / 107 / 133 | 89 / 141 / 291 | 157 / 270 / 752 | |
| The vote is back | 121 / 205 / **231** | 151 / 236 / 379 | 231 / 389 / 968 | |
| The same, for the slowest 1% | 164 / 255 / **377** | 447 / 657 / 926 | 198 / 398 / 899 | 240 / 378 / 558 |
| The gateway's queue: mean; slowest 1% | 27; 96 | 97; 1,350 | 1,213; 16,862 | 2,132; 11,985 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 88; 12; 4; 2; 1 | 90; 28; 7; 2; 6 | 93; 99; 12; 4; 12 | |
| A validator's µs a transfer, and its rules' | 11.9; 2.1 | 9.0; 1.8 | | 11.2; 2.4 |
| Stolen: the median machine; the worst; the worst second | 5%; 23%; 69% | 8%; 38%; 72% | 12%; 35%; 65% | 4%; 22%; 62% |
| **Why the last were last** | The way out was 130 ms of the slowest hundredth, and validators 62 | One gateway in the west lost 38% to steal. The other regions' p99 was 901 to 1,671 | Gateways' link threads ran for 110% and waited for 186% | It drained at 260,000 to 320,000 a second |

**15,000 reads a second** (seed 7305) measured the lab, and not the network. The load's four cores were full, with its threads waiting for 429%, and a shard's median was 30 s. Gateways meanwhile gave receipts in a mean of 417 ms. One record was lost, so it was not judged.

## What stands in the way

| Case | The obstacle | The measurement |
|---|---|---|
| 150,000, within twice the limit | It is no longer validators' work. Links and gateways are left, and the lab's own load | Of the slowest hundredth's 603 ms, distance is 159, the ways out and back 158, the load and its hop 122, the gateway 104, and validators 62 |
| The peak | The rules' one thread, on the slowest machine | 72% busy and 10% waiting at 300,000, while the median machine is half idle. Its cost did not fall: 1.8 µs, against about 1.7 |
| The attack | Gateways' link threads, which still check votes one by one. We first blamed full uplinks, and sent flooding links nothing. The busiest gateway then sent 144 MB/s, not 186, and p99 was still 18 s | The way back was 188 ms at the mean, and 632 in the slowest hundredth |
| One starved gateway | Its wallets stay with it | Twice, one that lost 38 to 50% gave its region a p99 of 9 to 20 s |
| The tap | An order reads before it signs, for safety | 1,163 ms, against 549 for a payment that does not |

Those three clusters took 640 core-hours. Each spent two minutes deriving wallets' keys.

## The attack, with both builds on one cluster

The question: is the attack's 18 s our code, or those machines? And is it the uplinks of twelve gateways, each of which sends 145 MB/s through a tunnel that one thread carries?
One machine has no such tunnel, and cannot carry 100 validators at this rate. So one cluster runs 0.2.0 and this build with twelve gateways, and this build with 24. To spare the cluster, the runs are short and have four million wallets.

**It is not the machines.** All of them were Zen 5, and the median one lost 8 to 11% to steal. Each run lasted 20 s. We stopped waiting for the hostile senders' records, so none was judged.

| Each build with its own lab | 0.2.0, twelve gateways | `a536ca7f`, twelve | `a536ca7f`, 24 |
|---|---|---|---|
| Seed | 8102 | 8103 | 8101 |
| The shards' p50, ms | 377 to 475 | 283 to 496 | |
| Their p99 | **565 to 778** | **827 to 5,374** | 3,015 in the only shard that ended. In Europe one fell five seconds behind |
| The median gateway sends, MB/s | 146 | 111 | 68 |
| Its threads, % of a core: links; replies; long replies | 62; 12; **0** | 86; 5; **17** | 67; 31; **24** |

Our guess of full uplinks was wrong: 0.2.0 sent more, and twice the gateways did worse. So it is a cost that each gateway pays whatever its share of the load, and it comes in with the long replies, from the first second. This cluster took 81 core-hours.
We then blamed the product's new code, which was wrong too. With 0.2.0's lab, this build did as well as 0.2.0 on one machine. **The newer lab's liars reach an old hole:** they fetch through gateways' relays, on the links that carry votes.

The next question: does closing that hole hold at full size, and do the ledgers now come to rest? Among 31 on one machine, the liars and their victims are a third as many. One short run answers it, while there is time to mend more.

**The gateways were cured, and p99 was still 8 to 16 s** (seed 8104, 20 s). Their link threads ran for 55% and waited for 42%, and the way back took 13 ms. The ledgers came to rest, and every promise held.
But every validator of this cluster was Zen 4, and five lost 18 to 44% to steal. Each of those five also hosted a liar, and they were the last voters. One had 9% of its machine idle, and batches took 492 ms more than the distance to reach it. This took 43 core-hours.

## The code that ships

The question: what are the figures of 0.3.0, in three runs each with 33 dark and with 33 attacking, and after a region is cut off? Only a machine for each honest validator can say. Every run has 40 million wallets.

`ac682283` ran with the shipped defaults. What ships differs from it by [one condition on relayed fetches](../bugs/Z4900-a-short-reply-refunds-a-fetch.md), and by [no spare memory below 1 GiB](../bugs/Z4723-spare-memory-doubles-a-small-gateway.md). Every machine was Zen 4, and the median one lost 5 to 8% to steal.
**It missed the second in every run.** [The manual's table](#the-manuals-figures-for-030) has the users' times.

| Times in ms | 33 dark, seed 8204, 80 s | 8205, 45 s | 8206, 45 s |
|---|---|---|---|
| **How long:** confirmed, p50; p99 | 524; **3,474** | 426; **1,409** | 1,704; **27,001** |
| That p99, over the limit of 223 | 16 | 6.3 | 121. P5 broke 26,527 times |
| **Phases:** half / 90% / the last | | | |
| The least | 92 / 185 / 186 | 93 / 186 / 187 | 94 / 185 / 186 |
| Arrived | 68 / 110 / 155 | 66 / 108 / 140 | 86 / 129 / 267 |
| Verified | 75 / 117 / 225 | 72 / 114 / 192 | 94 / 139 / 382 |
| Locked | 78 / 121 / 331 | 75 / 117 / 274 | 96 / 144 / 518 |
| Synced | 80 / 124 / 355 | 76 / 119 / 290 | 98 / 147 / 602 |
| The vote is back | 139 / 221 / **440** | 135 / 218 / **379** | 162 / 243 / **706** |
| The same, for the slowest 1% | 175 / 280 / 712 | 169 / 288 / 933 | 164 / 246 / 690 |
| The gateway's queue: mean; slowest 1% | 146; 1,234 | 74; 519 | 2,271; 14,277 |
| Outside the gateway's trace: mean; slowest 1% | 102; 4,431 | 48; 1,333 | 1,486; 14,850 |
| **Up to the 90%:** distance; sending; computing; disk; waiting for a thread | 90; 22; 7; 2; 2 | 89; 21; 5; 2; 2 | 91; 36; 9; 2; 3 |
| The median validator's machine is idle | 65% | 66% | 70% |
| Stolen from the worst validator: in all; in its worst second | 32%; 76% | 23%; 57% | 62%; 84% |
| **Why the last were last** | A slow machine, for 43% of payments, and the worst robbed, for 24% | The same two, for 53% and 16% | The worst robbed, for 65%, and the slow one, for 25% |

- **The slow machine had little steal.** It took about twice the processor time for the same work: 161% of a core to verify, against 87, and 77% for its rules, against 36. We take that for a crowded host.
- **The 90% are where they were,** 13 to 16 ms behind `a536ca7f` in the first two runs. The tail behind them grew from 26 ms to 161 and 219.
- **Most of the slowest hundredth's time is outside the traces,** between a payment's being due and its reaching the gateway that confirmed it. We did not trace that. One gateway lost 27 to 34% to steal in all three runs, and [the load now sends early copies](../decisions/a-starved-gateway.md), so that change is not ruled out.

**Under attack** (seeds 8201 to 8203, 45 s each) it settled 91,000, 97,000 and 94,000 a second. Thirty seconds after the load, 9.3%, 0.6% and 9.8% of payments were unconfirmed. The worst validator lost 31, 44 and 29% to steal, and the slow machine also hosted a liar.
In the second run gateways had room: their link threads ran for 39% and waited for 28%. We gave the machines 35 s to report their states, and none did. So there are no traces, and no ledger was compared.

**The cut was not run,** because those runs took longer than planned, and used up our allowance of machines. Nor were the peak, new keys, a skewed load, or 0.2.0 beside this build. This cluster took 233 core-hours.

### What stands in the way now

**A quorum waits for its slowest machine, and among 67 shared ones, that has a half to a third of the usual speed.** There, 150,000 a second is about all that it can do. So p99 follows the luck of the draw: 524 ms on one cluster, and 1.4 to 27 s on another.
The lever is a validator's cost, of 11 µs a transfer against a limit of 1.25, and above all the 2.4 µs on its one rules' thread.

We would measure differently, too:

- **Run the last release on every cluster.** Of our six clusters, only the one that did so told the code from the machines.
- **Give each liar a machine.** It takes two cores and much of the tunnel from the honest validator beside it, which no real attacker could. We kept that placement, so as not to ease a test that was failing.
- **Look at the first run before queueing the rest.** Two more runs under attack taught us nothing, and cost the cut and the comparison.

## The manual's figures for 0.3.0

These stood in the manual until 0.4.0.

**This release misses the target.** These are all its runs, on one cluster, with the shipped defaults. They are of `ac682283`, which two small fixes followed. Each cell has three runs, and times are in ms.
Every machine was Zen 4, and one validator's was about half as fast as the others.

    scripts/many-machines STEP --set-up everyday --seconds S ...    # or hostile

| At 150,000 a second | 33 dark | 33 attacking, with 6,000 hostile senders a second |
|---|---|---|
| **Confirmed, p99** | **3,474; 1,409; 27,001** | **Never; about a minute; never** |
| The median | 524; 426; 1,704 | 1,901 to 5,308, by shard |
| The worst region's p99 | 5,636; 3,637; 29,885 | Never |
| Settled a second | 149,000; 148,000; 122,000 | 91,000; 97,000; 94,000 |
| Still unconfirmed 30 s after the load | None | 9%; 0.6%; 10% |
| From the tap, p99 | 9,306; 9,830; 34,079 | |
| Spendable, p99 | 3,539; 1,655; 27,263 | |
| Read, p99 | 12,190; 10,355; 7,930 | |
| A validator's µs for a transfer | 11.6; 11.0; 11.4 | |
| Other tenants took, of the worst validator's machine | 32%; 23%; 62% | 31%; 44%; 29% |
| The checker | Passed; passed; **P5 broke** | **P5 broke** in all three, and no ledger was compared |
| Seconds of load | 80, with a checkpoint; 45; 45 | 45 each |

*From the tap* is a shipped wallet's payment of an order, with the read before it signs, until the merchant has verified it. *Spendable* is when the recipient can spend the money.

**The slowest honest validator sets these times.** With 33 dark, nine tenths of a quorum had voted after 218 to 243 ms, and the median validator was two thirds idle. The last vote came after 379 to 706.

Earlier builds did better, on other clusters. No cluster ran them beside this one, so we cannot say how much of the gap is the machines'.

| Build | 33 dark | Attacking | The highest rate |
|---|---|---|---|
| [`a536ca7f`](where-the-time-goes.md), between the two releases, one run each | 524 | 18,088 | 300,000 a second had a p99 of 2,261 |
| [0.2.0](full-size-0.2.0.md), on Zen 5, one run each | 655 | 1,409, under a milder attack | It settled 470,000, with a p99 of 10,093 |

### On one machine

These are real processes on loopback, with real signatures and `fsync`. They show what a transfer costs, and not how long it takes across the world.

**Beside earlier releases.** The builds took turns on 32 idle cores **without IFMA,** where signatures cost over ten times as much, and this release's verifier cannot run. Each cell has three runs, and each build had its own lab.

    lantern-lab bench --validators 10 --faulty 3:dark --wallets 4000000 --rate 100000 --seconds 15 --out run
    lantern-lab bench --wan --validators 16 --faulty 5:dark --wallets 200000 --rate 12500 --seconds 15 --reads 25 --crash-rate 0.01 --out run
    lantern-lab solo --committee 100 --wallets 4000000 --rate 150000 --seconds 10 --cores 8 --out run

| | `fb2a8e5`, the first version | 0.2.0 | This release, `30fcf2d9` |
|---|---|---|---|
| Ten validators: p99, ms | 6,160, 3,998, 8,913 | 344, 279, 283 | 447, 385, 377 |
| A validator's µs for a transfer | 42.7, 39.7, 40.9 | 26.1, 25.0, 25.3 | 25.6, 24.6, 25.5 |
| Sixteen, across the world: p99, ms | | 324, 324, 315 | 324, 328, 324 |
| A validator's µs | | 56, 55, 57 | 66, 63, 65 |
| The gateways' µs | | 87, 85, 89 | 117, 111, 116 |
| One validator of 100: p99, ms | | 254, 252, 254 | 71, 55, 67 |
| Its µs | | 29.3, 28.9, 29.4 | 31.0, 31.1, 30.9 |

So without IFMA this release is no cheaper than 0.2.0, and among ten validators it is slower. The first version took its turns [on another machine](beside-earlier-releases.md).
With IFMA, [a signature costs 1.3 µs](../decisions/own-verifier.md), where 0.2.0's default took 14.
