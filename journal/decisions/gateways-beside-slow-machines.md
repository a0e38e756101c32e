# Gateways beside slow machines

> 2027-01-10, `ed911618`. **Holds.** It amends [One flow controller](one-flow-controller.md) and [Overload](overload.md). Its gains among 100 real validators are modelled.

## The problem

[At full size](../runs/where-the-time-goes.md) a payment spent 51 ms in its gateway's queue, and a cut of 8 s was felt for 17 s more. A kept HTTPS request cost nearly twice a bare server's.
All real runs below shared a Zen 5 with builds, at a load average of 60 to 170, on twelve cores at a raised priority. Trust only pairs.

## The pace

We expected batches 10 ms apart to be the gain. **That was a wrong guess:** with `f` dark the slowest machine sets every payment's time, and it wants fewer batches, not more.
These are p99 in ms, for one seed, in [the model](one-flow-controller.md), which now has slow machines (`1fa4e25e`). A *slow* pair takes 1.8 times as long, and is paused for a sixth of the time.

| At 150,000 a second, unless marked | 25 ms apart | Other fixed intervals | **As shipped** | A validator's µs |
|---|---|---|---|---|
| All alike | 275 | | **269** | 7.3 to 8.7 |
| A slow pair, with today's costs | 283 | | **279** | 7.4 to 8.9 |
| A slow pair, with costs twice those | 432 | | **371** | 12.0 to 11.4 |
| That, with rare long pauses | 467 | 12 ms: 721. 40 ms: 410 | | |
| 400,000 through 24, with a pair 1.5 times as slow | 328 | | **316** | 5.6 to 5.3 |
| 500,000 through 24, all alike | 325 | 10 ms: 393 | | |
| 85% from one region | 342 | 10 ms: 318 | **308** | 8.1 to 9.5 |

| Option | Outcome |
|---|---|
| 10 ms for all | Ten ms off p99 among equal machines, for two thirds more of their time. It is ruinous beside a slow one |
| By the number of siblings | Not built: it misses other operators, and skew |
| **By the gateway's share of what validators say they have settled** | Chosen, at 670 batches a second in all. With 1,000, p99 was 2 ms less for a fifth more time |
| Ease only for a standing queue, as before | It settles where the queue stands at over 50 ms |
| Integrate the standing queue | 365 to 394 in the third row, by its threshold. It needs three constants |
| **As far apart as the quorum's median wait,** up to 50 ms | Chosen. A moving mean did as well, but would follow one pause |

**The second window** by itself took the last row from 342 to 322. The window learns a round trip late, so a load that began at 42,000 a second had a p99 of 406 in its first second, and now has 335.
Windows and validators' budgets then hold nothing back: the model carried a million a second through 30 gateways at 319, even before.

**What it costs.** In calm, validators do a fifth more work, and gateways batch 1.9 transfers for each confirmed, against 1.7. That fills logs sooner.

## One gateway among 100

    lantern-lab requests --validators 100 --faulty 33:dark --played 220 --cores 6 --tls --connections 2800 --wallets 70000 --rate 10000 --seconds 7

Three alternating runs each, built without LTO. The bare server is hyper and rustls, with as many connections and bytes, and answers in lots.

| | Bare | Before | After |
|---|---|---|---|
| HTTP threads, µs a payment | 48; 39; 53 | 82; 77; 87 | **52; 58; 53** |
| Links | | 31; 34; 35 | **60; 65; 65** |
| The engine | | 15; 14; 16 | 17; 18; 17 |
| The whole process | | 132; 127; 144 | **144; 150; 145** |
| p50, ms | | 250; 250; 252 | 238; 238; 240 |
| p99 | | 270; 270; 275 | 256; 254; 256 |

So HTTP went from 1.75 times a bare server to 1.2, but **the whole process costs more at this rate.** A lone gateway sends 100 batches a second, and links cost by the batch. One of twelve sends 55.
Offered 40,000 a second, which the lab could not keep up, the process took 103 and 105 µs before, and 87 and 89 after. A new connection for each payment cost 500 and 434, beside a bare server's 250.

The profile had no large item, only cache misses. We did not time these four apart:

- Each receipt copied and encoded 67 votes. They are now shared, and encoded once.
- The router's five layers each boxed and cloned the request. A payment passes them by.
- Each answer had a task and three timers, in case its client did not read. Now only one that is still unwritten after 5 ms does.
- A connection asked after its eviction at every poll.

**Links are what is left,** at 4 to 6 ms a batch. A third is checking votes one by one, and a third is the kernel. We changed neither.
Checking votes in groups would save about a tenth of a core, and add a millisecond to every payment. Two threads for links, in place of six, took 35 and 39% of a core against 44 and 47, but once 77 against 43.
BBR also paces a batch: a far link ran at 11 MB/s for its first 8 s, and 32 after, which is 2 to 5 ms for a batch.

## After an outage

| Cause | Cure |
|---|---|
| The kernel repeats a SYN after a second, and a link then rested | A SYN every 250 ms |
| A batch that had waited out the outage looked late, and cut the window to 513 | Time with no links to a quorum does not count |
| A validator that was paused declines batches until it has asked its peers. Their next copies were due after 4 s | The backoff begins afresh on a new link |
| Before its links broke, a gateway filled its window with 130 small batches. Those took thawed validators a second | The interval grows while a quorum is overdue. [J19](../bugs/J19-slow-drains.md) had tried that, and seen no gain |

With the first two, and the second window, one pair of `bench --wan --validators 7 --faulty 2:dark --gateways 4 --rate 40000 --outage 8` gave these thousands of receipts a second.
The emulator ran late in both, and more so in the first. An earlier pair, with validators out of cores, showed no gain.

| Second after the outage | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 30 | 82 | 141 | 140 | 102 | 57 |
| After | 71 | 170 | 172 | 60 | 40 | 40 |

What remains of the first second is TCP's slow start on a new link.

These are all our runs of the scenarios, unchanged, on twelve cores. Each met its other two limits. `split` needs the whole machine, and was not run.

| Drained, of capacity. The limit is 0.9 | `freeze` | `partition` |
|---|---|---|
| With the first two cures | **0.44** | 0.99 |
| And the third | **0.73; 0.72** | |
| And the fourth | **0.88; 0.74; 0.67** | **0.65** |

The measured capacity itself ranged from 87,000 to 135,000. In the first two of those three, `freeze` drained at capacity from its second second, and was over in its third or fourth. So it may lose only 0.2 to 0.3 s, and loses 0.3 to 0.55.
A thawed validator probably sends its first questions down links that its peers have closed, and asks again only after 500 ms. We did not show that.

## Under attack

At full size, `9e631e92` had a p99 of 24 s beside 33 attackers. The way out took 200 ms, and 86 even for early voters, while validators had room. We take it that the gateways' own links were full, so that the window rightly shrank.
Attackers send unasked answers, for which their links are not read for seconds. **But they were still sent every batch,** and often plain, since their word on names went unread too. A link that rests is now sent nothing.

    lantern-lab bench --wan --validators 16 --faulty 5:worst --gateways 2 --wallets 200000 --rate 12000 --seconds 16 --bottleneck gateway-0:90:100 --bottleneck gateway-1:90:100

| Four alternating runs each | Before | After |
|---|---|---|
| p99, s | 22.5; 17.8; 18.6; 17.0 | **0.9; 6.6; 8.8; 5.0** |
| The mean way out, ms | 628; 470; 550; 576 | 35; 532; 180; 167 |
| Settled, thousands a second | 7.9; 9.2; 8.3; 8.4 | 11.8; 9.8; 9.8; 11.2 |

So a gateway whose link is nearly full can still tip into a backlog, in which each transfer takes more bytes. **And an attacker that stops flooding is sent everything again.** Links must be sized for all 100.
We did not build sending only to those whose votes are used: the slowest honest third would then live on their peers' feeds.

## Gateways that are short of cores

    lantern-lab bench --validators 4 --faulty 1:dark --wallets 4000000 --crash-rate 0.01 --gateways 4 --cores 4 --rate 200000 --seconds 12 --patience 60

All four gateways were on one core, which carries about 110,000 a second. **[Z700](../bugs/Z700-overload-halves-goodput.md)'s lasting fall was the wait that refused wallets were given.** Once the overload had ended, a million met a full queue, and each came back twice a second.
They now stay away for half as long as the backlog has lasted, up to 4 s. In virtual time that cut 242,000 refusals to under 60,000.

| One run each | Timely, thousands a second | Sent again, millions | The slowest, s |
|---|---|---|---|
| Before, with the slower verifier, and checkers that had too low a priority | 38 | 14.3 | 8% were never confirmed |
| Longer rests | 62 | 3.1 | 32 |
| And refusing new transfers at the door, with prefetching | 77; 74 | 2.9; 2.6 | 32; 29 |
| And checked transfers always ahead of new ones | 64 | 2.4 | 28 |

The first row differs by more than the rests, so it overstates their gain. What ships is between the others, and was not run:

- **Refusing at the door failed** (`c5b7a6dd`). A short queue let in those who came back, so only 49% of capacity was timely where each wallet has its own address. The prefetching stays.
- Checked transfers go first only outside an overload. A backlog then waits in the pool, where busy senders keep their turns.
- Every gateway hears of every sibling's holdings, which took a seventh of its engine at full size. They are now in one flat table, and prefetched. We did not time that by itself.

**Goodput in such an overload is 55 to 70% of capacity, and the aim is 90.** The engine is the limit: each refusal still costs it four lookups that miss the cache.

The trace blamed the signature check for 470 to 1,450 ms at full size, while checkers were a quarter busy. Any check of over 25 ms took the blame for its transfer's whole wait. It now must be half of it.
