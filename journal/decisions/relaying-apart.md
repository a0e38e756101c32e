# Relaying apart from votes

> 2027-01-10, `8ce3fe60`. **Holds.**

## The problem

At full size, with 33 attacking and hostile senders, p99 was 18 s ([Z4400](../bugs/Z4400-an-attack-fills-gateways.md)). On one cluster, 0.2.0 gave 565 to 778 ms by shard, and this build 827 to 5,374. It sent fewer bytes than 0.2.0, and twice the gateways made it worse.

A profile among 31 put the gateway's long checks under `Signed<RelayedMessage>`. Each honest validator's link brought in 200 to 490 KB/s, against 16 in 0.2.0.
A slow read makes a gateway offer a relay to whoever is silent, which the liars always are. Each then asks every honest validator for 2 MB of entries.

The limits on relaying did not stop that. A gateway limits what each validator *writes*, and those answers are written by honest ones. A validator limits what it answers for each asker, but lets the first answer through whatever its size.
So among 100, the limits allowed a burst of 33 × 67 answers at each gateway, and then 22 MB/s. Every one of them came on a link whose votes were all needed.

**The hole is as old as 0.2.0. It is the lab's attack that has changed.** Each build had been run with its own lab, whose binary holds the liars. Among 31, at 8,000 a second:

| Lab and liars | Gateway and validators | From each liar, KB/s | From each honest validator | p99, ms |
|---|---|---|---|---|
| 0.2.0 | 0.2.0 | 3 | 16 | 598 |
| 0.2.0 | This build, unmended | 4 to 5 | 21 | 492 |
| This build | This build, unmended | 65 to 640 | 200 to 490 | Void: the emulator was overloaded |

So in that run, 0.2.0's liars never flooded the gateway, although they have the code to. We did not find out why. **Its figures under attack are probably of a milder attack than this build's.**

## What changed

All three changes are in the gateway, so they work beside validators of 0.2.0.

1. **Relaying has a connection of its own,** which is dialled at the first offer. What comes on it is checked on threads that give way, within the link's share and with no overtime.
2. **All relayed fetches share 8 MB/s.** Each pays for a full answer before it leaves, and gets back what the answer did not take. Askers take turns.
3. **A validator that has sent a long answer to nothing gets no relay for 30 s.**

## What they gained

`lantern-lab bench --validators 16 --wan --gateways 1 --gateway-regions europe --wallets 200000 --rate 8000 --seconds 13 --crash-rate 0.01 --reads 25 --sdk-wallets 10`, in turn, on 12 cores of a busy Zen 5.
The run marked * had 1.4% of its packets late in the emulator.

| | p99 before, ms | After | MB/s into the gateway, before | After |
|---|---|---|---|---|
| `--faulty 5:worst` | 471, 520 | 303, 332* | 14.5, 7.1 | 3.3, 3.6 |
| The same, with no flood of signatures | 397, 451 | 324, 340 | 20.9, 22.3 | 9.2, 8.9 |
| `--faulty 5:dark` | 324 | 303 | 1.7 | 1.7 |
| Nobody faulty | 209 | 188 | 1.8 | 1.9 |

The last two rows are one run each, and show only that nothing was lost. The second row's liars had `SIGNATURES_PER_MS` at zero, in a debug build. In one of its runs after the change, the slowest payment took 2.1 s, against 1.0 before. We did not trace it.

**The third change works only on a liar that gives itself away.** The second row's do not, so it measures the first two changes, which were not timed apart. So does `--abuse relayed-requests`. Among 31 on loopback, with ten of those, p99 fell from 108 and 104 ms to 45 and 51.
The link threads fell from 131 and 133% of a core to 66 and 65, and the new threads took 51 and 46. That attacker writes on both connections, so it sent twice as much.

Among 31 with the worst liars, the gateway took in 21 and 24 MB/s before, and 5.4 with all three changes. The emulator was overloaded in every such run, by the liars' floods of their peers, so those times are void.

## What lost, and our wrong guesses

- **Turns by the bytes that each asker had drawn.** An asker that had been idle came back level with the liars, lost the tie, and lapsed before its turn. A test found it. It is in `6c7c9fef`, and `9a3a613c` removed it. All the figures here were taken before that.
- **To refuse a relayed fetch from a peer that also asks directly** was not built. A link can carry short answers and lose long ones, and relays exist for that too.
- **To match answers with questions by id** was not built. A liar would use the right id.
- We blamed full uplinks, then votes that are checked one by one, then the window. With 33 dark the link threads check the same honest votes in 40% of a core, so the other 70% were the flood's. None of the three was changed.

## What it costs, and what is left

- A gateway may hold two connections to a validator. A validator that is cut off fetches at most 8 MB/s through each gateway.
- `f` liars that keep asking give it one turn in `f + 1`, which among 100 is [2 MB in 8 s](../bugs/Z4901-liars-take-a-laggards-turns.md) at each gateway.
- Liars can still send a gateway any amount of other answers that it did not ask for. Checks of those are bounded, at a fiftieth of a core for each kind and link and a thread of overtime, but their bytes are not.
- The lab's worst liar silences itself for much of a run, since its flood of signatures makes the gateway rest its link. One without that flood is harder on the mended gateway, and has not been run at full size.

## The transfers that kept settling

After the load, hostile transfers went on settling for over 100 s, so no run could be judged. [We had guessed](a-prompt-feed.md#under-attack-at-full-size) at frozen accounts, but the transfers came in bursts of up to 1,674 a second, and frozen ones are tried at 320.

It was the liars. They overhear the transfers that honest validators refuse, and hand those on. Peers read them slowly, and they read their own callers slowly, so the attack went on from their queues.
Among 46, a liar was still reading the gateways' batches 80 s after the load, and the checker could not judge the run. Among 22, over 70,000 of 90,000 hostile transfers settled, although honest validators had voted for fewer than 4,000 when those were sent.

To settle them is right, and a liar may send a signed transfer whenever it likes. So the lab kills the worst liars after such a load. At 10 s, the same run among 46 ended its attack 20 s after the load, and was judged.
A second reader found that weaker, since a payment is allowed 30 s. It is now 30.
