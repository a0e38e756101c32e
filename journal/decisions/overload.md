# Overload, and siblings that pass only copies

> 2027-01-10, `ef9f22c7`. **Holds.** It amends [One queue](one-queue.md). [Dips](dips.md) has changed when an overload begins.

**The problem.** [At full size](../runs/full-size-0.2.0.md), a slow gateway held up its share of everyone's senders (Z3502). And a queue that is served in order makes every receipt late once more is offered than the network carries (Z3504).

## Siblings

| Option | Outcome |
|---|---|
| Hash every sender to a home, as before | Each payment of a backlog costs two gateways, and the slowest has a share of all |
| Pass nothing | With impatient wallets, an earlier trial batched each payment 3.19 times |
| Drop slow homes | Not built. Siblings must agree on who is slow, and each change moves a share of the backlog |
| Register each slot at a hashed directory | Not built. It sends less, but a copy must wait for an answer from a gateway that may be slow |
| **Tell every sibling what one holds** | Chosen. 16 bytes a transfer to each, in a backlog only |

Half of those bytes are a keyed hash of the transfer and its signature, so a copy costs no check. The first draft passed every copy to its holder, and so sent wallets back to the gateway that they had fled. Now a gateway passes only if it has a backlog itself, or validators report a queue.

## Overload

| Option | Outcome |
|---|---|
| Cap the queue at a second's worth | Not built. It loses an outage's backlog, and a flood that came first has everyone refused |
| Serve the newest first, and keep the rest | Not built. Nobody is told, and everything is checked and held |
| Drop at the head what has waited 750 ms | Fairness is untouched. But those who come back look new: **71%** of capacity was timely after 5 to 15 s, in virtual time |
| **That, and remember who was dropped** | Chosen: **99%,** with each refusal within 860 ms |

Only a queue that grows is an overload, and only what came since may be dropped. Wallets also put off their copy while every gateway is busy, for 15 s at most. They still ask everyone at two thirds of their timeout, or one liar could hold a payment for as long as the rest were busy.

## Real processes

Three alternating runs each, of `ef9f22c7` and of these changes, but for two that say otherwise below, on a 32-core sandbox with no IFMA and no LTO. It was not steady: a validator's cost for one case varied by a third.

    A: bench --validators 7 --faulty 2:dark --gateways 4 --cores 2 --wallets 1000000 --rate 32000 --patience 60 --seconds 15
    B: bench --validators 4 --faulty 1:dark --gateways 4 --wallets 2000000 --rate 90000 --patience 60 --seconds 15    # all gateways on one core
    C: the outage below, with --vouches
    D: scenario scenarios/slow-home.toml

| Case | Figure | Before | After |
|---|---|---|---|
| A. Validators are offered 2.1 to 2.9 times what they carry | Receipts within 2 s, thousands a second | 5.9; 6.3; 4.6 | **16.1; 14.1; 14.7** |
| | Settled, thousands a second | 14.2; 15.0; 11.0 | 14.8; 13.2; 14.0 |
| | The slowest payment, s | 23; 23; 30 | **32; 35; 33** |
| | Batched for each confirmed | 1.04; 1.04; 1.08 | 1.10; 1.11; 1.11 |
| B. Gateways are offered over three times | Receipts within 2 s | 6.9; 7.4; 5.1 | 18.5; 20.4; 20.4 |
| | Settled during the load | 28.0; 30.3; 25.1 | **17.4; 19.4; 19.3** |
| | Unconfirmed a minute after it | 14%; 10%; 21% | **16%; 10%; 10%** |
| C. An outage of 8 s | Drain, s | 27; 22; 32 | 20; 28; 22 |
| | p99, s | 22.8; 16.0; 25.2 | 11.1; 26.5; 13.2 |
| | Sent again, thousands | 261; 179; 314 | 42; 117; 46 |
| | A gateway's µs a payment | 456; 366; 462 | 327; 391; 335 |
| D. A starved gateway. The sandbox carried under half of this load, so it was an overload of 28 s | Receipts within 2 s | 5.5; 5.0; 4.1 | 14.1; 14.1; 14.8 |
| | p99, s | 39; 51; 57 | **59; 66; 54** |
| | Batched for each confirmed | 1.11; 1.12; 1.16 | **1.25; 1.25; 1.20** |

The first row can exceed the second, since it includes the queue that is served just after the load.

**What it costs.** Whoever is refused waits out the overload, so the tail is longer: D broke its limit of 60 s in three runs, against one. Gateways that are short of cores spend about a third of them on refusing, at three times their capacity. A profile showed no one large item.
We take the extra batching to be transfers whose money was turned away. They now back off for up to 4 s in overload, which cut 14 tries to at most 8 in virtual time. That was not measured on real processes.

**The scenarios,** unchanged, one run each. The sandbox carried less than each offers, where they ask for 1.4 times as much, so none is a pass.

| | Offered, of capacity | Drained, of capacity | Batched for each | The slowest, s |
|---|---|---|---|---|
| Limits | 0.7 | 0.9 | 1.25 | 16 |
| `freeze`, before; after | 1.02; 1.24 | 0.89; 1.23 | 1.08; 1.05 | 25.3; 17.6 |
| `partition` | 1.34; 1.17 | 0.92; 0.99 | 1.30; 1.11 | 47.1; 27.4 |
| `split` | About 4 | | 1.46; 1.58 | Only 35% and 33% were confirmed |

**A starved gateway's own wallets did worse.** We scaled D down to 6,000 and then 2,400 a second, on four cores of a machine whose load average was 170 to 300, so that every process was starved. p99 was 11.7, 6.9, 5.8, 5.0 and 7.5 s before, and **14.4, 18.4, 8.5, 10.2 and 10.2** after.
We think that validators always had a queue there, so siblings called themselves busy: wallets put off their copies, and those were then passed back for 5 to 10 s. So a pulse now shows only the gateway's own backlog, and one with none takes a copy back after 1 to 2 s. That came after every run above, and [the next section](#a-starved-gateway-at-a-rate-that-is-carried) measures it. The swamped case was not run again, and D has not been run at its own 40,000 a second on a machine that carries that.

**Each change by itself** is shown only in virtual time, by the table above and by the tests that fail without it. The real runs have them all together.

## A starved gateway, at a rate that is carried

    lantern-lab scenario scenarios/slow-home.toml --set load.rate=6000 --out run --json

Three alternating runs each, of `1ae1ef63` and of `b30529a7`, which has those last two rules. Both played the same scenario, on a 32-core sandbox with no IFMA and no LTO, whose host was shared.
[The costs of a calm payment](building-lineups.md#what-a-payment-costs) come from the same runs. Every run confirmed all 166,322 payments, and broke no promise. The counts are from `histograms.json`.

| | Before | After |
|---|---|---|
| p50, ms | 87; 62; 71 | 63; **72**; 41 |
| p99, ms | 1,065; 713; 1,008 | 631; **737**; 565 |
| The slowest, ms | 1,909; 1,017; 1,458 | 805; **1,035**; 773 |
| Took over 1 s | 2,161; 1; 1,685 | 0; **53**; 0 |
| Took over 2 s, or over 6 s | None | None |
| Sent again | 3,198; 586; 498 | 1,070; 417; **840** |
| Batched for each confirmed | 1.064; 1.062; 1.071 | 1.066; 1.072; 1.063 |
| A gateway's µs a payment | 269; 263; 282 | 265; 273; 267 |
| Processor time that the host stole, % | 7.9; 1.0; 1.6 | 0.0; 3.5; 0.4 |

**No harm shows, and a gain is not proved.** The tail was shorter in two pairs, and a little longer in one. The ranges overlap, and in each pair the longer tail belongs to the run that lost more time to the host.

The fault did bite: p99 was about 0.2 s before it, and over 0.4 s in nearly every second of it. But the old build kept nobody waiting for 2 s either, so this rate does not reproduce Z3502's long waits. Nor does it test the busy validators for which the last two rules were made.
The commits also differ by much else, such as version 2 of the rules.

## A new gateway

It has a quorum deny each slot's receipt for its first 10 s. That asked two validators, then all, and then waited two round trips more for any that was silent. A denial is cheap, so it now asks all at once, while such checks keep ending in denials.
It still waits in full if anyone says that it is busy, as a lock's holder does. The rule is the same: nothing goes until a quorum has denied it.

| The slowest of 100 payments, in ms, among seven at 160 ms | All honest | Two dark | Two answer no lookup |
|---|---|---|---|
| Before | 485 | 926 | 1,425 |
| After | 325 | 325 | 426 |

A holder whose answer is over 100 ms later than its link's delay now has about two round trips less in which to finish. That widens [Z1581](../bugs/Z1581-a-gateway-forgets-what-it-let-go.md)'s race with a lock that a quorum lacks, by that much. Under load, checks still queue 128 at a time.

## The drain that halved

    bench --validators 31 --faulty 10:dark --gateways 6 --cores 5 --wallets 400000 --rate 8000 --patience 60 --sdk-wallets 200 --seconds 36 --freeze 1@10+8

On 32 cores, 0.2.0 drained that in 29, 23 and 24 s, and `d83d3571` in 48, 44 and 44. We suspected the reworked pool, the lab's taps and the feed. **It was [the default of no vouches](safe-defaults.md#vouches).**
With `--vouches`, the same case drained in 27, 22 and 32 s before any change here. Without, it still takes 43, 53 and 37 s. A smaller case agrees, on four cores of a busy machine, with 16 validators, 5 dark, on two cores at 4,500 a second:

| | 0.2.0 | `286bb37a` | That, with `--vouches` |
|---|---|---|---|
| Drained a second | 7,664; 6,986 | 5,675; 5,877 | 6,818; 7,382 |
| A validator's µs a transfer | 30.3; 31.1 | 38.7; 37.5 | 33.2; 31.0 |

Validators that are out of cores carry a fifth to two fifths less when each checks every signature. The large case then offers more than they carry, so nothing drains until its load ends.

**What a safe default can do.** Nothing, where all are short of cores: any vouch by fewer than a quorum lowers the number of liars who can forge. Operators must size for checking everything, as the guide says.
A vouch of `2f` votes would cost next to no safety, and spare the one slowest validator. We did not build it.
