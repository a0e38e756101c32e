# Beside Mysticeti and CometBFT

> 2027-01-01, `0a79fc8`. **A record.** Lantern Pay has become cheaper since, and the comparison has not been repeated.

Lantern Pay does without consensus in order to be cheap and quick. To see what that buys, we gave the same job to two consensus systems:
[Mysticeti](https://github.com/asonnino/mysticeti), the research prototype of Sui's protocol, and [CometBFT](https://github.com/cometbft/cometbft), the engine of Cosmos chains.

**A Lantern Pay validator cost about as much as Mysticeti's, and a quarter of CometBFT's. Mysticeti carried 1.4 to 2.6 times the rate on the same cores.** Lantern Pay
also needs gateways, and its load did more work on those cores, so the rates are not like for like.

These runs were made outside this repository, and the programs that drove the two other systems are not in it. So they cannot be repeated from here.

## What each system did for a transfer

Neither consensus system has a ledger of its own, so each was given the least that makes it a payment system.

| | Lantern Pay `0a79fc8` | Mysticeti `885ae9f` | CometBFT v0.40.1, as a library |
|---|---|---|---|
| The sender's signature | Checked by a gateway, and by each validator | Checked after the commit, by Lantern Pay's batch verifier | Checked in batches |
| The ledger | Its own | Balances in memory | Balances in memory, with no state root |
| `fsync` | Before each vote | Before each of a validator's own blocks, which we turned on | Its own |
| Links | TLS | Plain TCP | Its own encryption |
| The clock stops at | A quorum's receipt, verified | One validator's unsigned word | One validator's unsigned word |
| The load | Signs, verifies receipts and runs the checker, for 34 to 42 µs a transfer. Some senders are busy | Signed ahead, and checks nothing. No sender is busy | The same |

The other two took transfers of 144 bytes. As a control, each was sent 30 forged ones, and left exactly those unconfirmed.

- **Mysticeti** had 20 lines changed: ports, loopback, and rounds at least 10 ms apart, where Sui's are 50. Its leader timeout was 100 ms. With the default of 1 s and
  no pacing, ten validators failed at 150,000 a second, with a p99 of 2,637 ms.
- **CometBFT** ran with Pebble, an application-side mempool, and no RPC, indexer, recheck or commit timeout. It waited 150 to 200 ms for a proposal when some validators were dark.
  Its default mempool cost 80 µs a transfer, against 43. A real chain does much more.

## The runs

The machine was one virtual Intel Xeon with AVX-512 IFMA. The nodes and the load shared 16 cores, on loopback, so this says nothing of wide-area latency.
The load was open-loop, with 4 million wallets and [the lab's bursts](../../crates/lab/README.md#the-load). Each run lasted 20 s, and the systems took turns.

The rate is the highest at which p99 was within a second in three runs of three, but for the one run in bold. The rates that we tried were 10 to 40% apart, so these limits
are coarse, and CometBFT's true limit is about 15% higher. The cost is the median validator's processor time for each transfer. Lantern Pay's gateways took 14 to 16 µs more, in all.

| Validators, and how many dark | System | Transfers a second | p50, ms | p99 of each run, ms | Cost, µs | Higher rates, and their p99 in ms |
|---|---|---|---|---|---|---|
| 4, none | Lantern Pay | 150,000 | 41 to 70 | 352, 512, 369 | 9.3 to 9.8 | 165,000: 1,040. 180,000: 2,589 |
| | Mysticeti | 322,000 | 88 to 93 | 787, 896, 655 | 9.0 to 9.5 | 370,000†: 758 and 2,706. 410,000: 959. 450,000: 2,562 |
| | CometBFT | 63,000 | 104 to 142 | 271, 305, 315 | 36.8 to 38.8 | 70,000: 472 |
| 4, one | Lantern Pay | 160,000 | 41 to 54 | 365, 402, 336 | 9.5 to 9.6 | 190,000: 1,950 |
| | Mysticeti | 409,000 | 97 to 244 | 751, **1,142**, 996 | 9.0 to 9.4 | 470,000†: never. 580,000: 1,558 |
| | CometBFT | 63,000 | 244 to 264 | 548, 511, 578 | 35.5 to 37.4 | 77,000: never |
| 10, none | Lantern Pay | 100,000 | 56 to 111 | 381, 762, 246 | 9.5 to 9.9 | 125,000: 9,175 |
| | Mysticeti | 140,000 | 81 to 126 | 545, 758, 480 | 9.4 to 10.2 | 175,000: 1,877 |
| | CometBFT | 27,000 | 211 to 233 | 460, 607, 468 | 44.5 to 46.1 | 31,000: 831 |
| 10, three | Lantern Pay | 115,000 | 42 to 74 | 143, 414, 446 | 9.2 to 10.0 | 135,000: 3,080 |
| | Mysticeti | 200,000 | 79 to 89 | 432, 654, 731 | 8.7 to 9.9 | 260,000: 1,334 |
| | CometBFT | 31,000 | 392 to 454 | 754, 983, 803 | 41.2 to 43.1 | 36,000: 996 |

With its load signed ahead too, and four gateways in place of two, Lantern Pay did better, in single runs. Four validators held 250,000 a second at a p99 of 377 ms, and failed at
280,000† with 15 s. Ten held 130,000† at 512 ms.

These are at lower rates, in one run of 10 s each. Each cell has p50 and p99 in ms, and then the cost in µs.

| Validators, and how many dark | Transfers a second | Lantern Pay | Mysticeti | CometBFT |
|---|---|---|---|---|
| 4, none | 20,000 | 11, 18; 19 | 53, 71; 18 | 52, 298; 61 |
| 4, one | 20,000 | 11, 18; 18 | 52, 69; 16 | 101, 246; 49 |
| 10, none | 20,000 | 15, 430; 20 | 62, 290; 22 | 168, 2,849; 74 |
| 10, three | 20,000 | 15, 27; 17 | 59, 76; 22 | 235, 503; 50 |
| 31, none† | 5,000 | 15, 26; 47 | 286, 343; 45, with rounds of 50 ms | 1,580, 3,299; 120, hardly tuned |

**Mysticeti is not slow at a low rate.** Its p50 there is five of the rounds that we paced. Unpaced, with four validators at 10,000 a second, it took 5 and 8 ms for 131 µs, against Lantern Pay's 9 and 23 ms for 37.

Mysticeti alone, with no senders' signatures, ledger or `fsync` before sending, is far cheaper still. In one run of 10 s, ten validators held 500,000 a second at a p99 of 609 ms, for 1.7 µs.
Four failed at a million, with 2,458 ms.

## Noise, and the runs that were set aside

The virtual machine was paused and restored midway. Afterwards Lantern Pay's cost was about 14% higher, and fresh memory took about a second for each GiB. The runs at 20,000 a second are from then, which
explains CometBFT's 2,849 ms. The repeats, and the runs marked †, came later, on memory that had been touched beforehand, without huge pages. The other higher rates are from before the pause.

We set 23 runs aside: three overlapped a build, and twenty the restore. Each system collapsed in some of those. **In one, Lantern Pay broke P5:** with four validators, one dark, at 165,000 a second, payments waited up to 44 s.

## What we took from it

- **Overload.** A quarter above its rate in the table, with ten validators, Lantern Pay's p99 was 9.2 s and Mysticeti's 1.9 s. [The gateway's queue](../decisions/one-queue.md) came after these runs.
- **Priorities on a link.** CometBFT cuts messages into packets, so that a vote need not wait behind bulk. Votes now [overtake long answers](../decisions/budgets.md#letters) here too.
- **Cost.** Gateways and validators have both [become](../decisions/cheaper-gateways.md) [cheaper](../decisions/cheap-validators.md) since. The comparison has not been repeated.

For scale, and not measured here: the paper "Raptr: Prefix Consensus for Robust High-Performance BFT" (2025) reports 755 ms at 250,000 transactions a second, with 100 replicas over a wide area. That is not a p99.
