# Figures on many machines, before 0.3.0

> 2027-01-10, `a536ca7f`. **A record.** This was the manual's page. [Today's](../../docs/performance.md) has the current figures.

**The target** is 150,000 transfers a second among 40 million wallets and 100 validators, 33 of them faulty, with 99% of payments confirmed within
a second. A payment's time runs from when it was due to be sent until its sender has verified the receipt.

**This build [met it with 33 validators dark, and missed it badly under attack](#the-newest-build),** in one run each.
The older `91427587` [met it in five runs of five](#at-full-size), three of them under attack. All had clean links. [Other aims are missed](#what-is-missed).

This page has the runs on many machines. [Another](figures-on-one-machine-before-0.3.0.md) has those on one machine: what a transfer costs, floods, and recovery from outages.
[The lab's guide](../../crates/lab/README.md#on-many-machines) has the commands. The raw results of most runs are in [results/many-machines.jsonl](../../docs/results/many-machines.jsonl), and
[the journal](../README.md#runs) tells of those that failed.

## How it is measured

Validators and gateways are spread evenly over four regions, with round trips of 65 to 220 ms between them. The machines are virtual, and shared with other tenants.

| Part | Machines |
|---|---|
| 100 validators | 67 with eight cores, one for each honest validator. An attacking one shares an honest one's machine. |
| Gateways, each beside a share of the load | 12 with six cores, or 24 for the peak |
| Hostile senders | 12 with six cores |

The processors are AMD EPYC (Zen 5), with AVX-512 IFMA. **Idle cores polled,** with `/dev/cpu_dma_latency` held at zero: without that, such machines have lost over half their time. The median one lost 4 to 8%.
Packets hold up to 60,000 bytes, hardly any are lost, and a tunnel on each machine's own cores carries them. Each run has 40 million wallets, and 300 reads and 120 SDK payments a second.

[The load](../../crates/lab/README.md#the-load) is sent on time however the network fares. Every transfer has a real signature, and every vote is synced to disk. One sender in a hundred crashes half way
through paying, and wallets retry as the shipped ones do. The load reaches gateways by streams, as an exchange's backend would. [Wallets that each make a request](figures-on-one-machine-before-0.3.0.md#one-gateway-with-real-wallets) cost a gateway more.

| A validator that is | Does this |
|---|---|
| Attacking | [All that we know how to do](../../crates/lab/README.md#the-worst-validators) to slow the network, in league with the others. The lab calls this `worst`. |
| Dark | Nothing: it never starts. Every quorum then needs every honest validator, so the slowest of those sets the pace. |

## The newest build

Each row is the only run of `a536ca7f` in its case, of 35 to 70 s, with the shipped defaults. Times are p99, in ms. [The journal](where-the-time-goes.md) shows where the time goes.
Some machines were older than Zen 5, and each gateway's load had four cores of its own. So the rows do not compare with those below, or with [0.2.0's](full-size-0.2.0.md).

| The 33 | Offered a second | Confirmed | From the tap | Spendable | Read | Abandoned |
|---|---|---|---|---|---|---|
| Dark | 150,000 | **524** | 1,163 | 688 | 1,327 | 1,098 |
| Attacking, with hostile senders | 150,000 | **18,088** | 27,263 | 18,088 | 27,787 | 14,418 |
| Dark, and a region is cut off for 8 s | 150,000 | **11,403** | 14,549 | 12,583 | 18,612 | 12,976 |
| Dark | 300,000 | **2,261** | 4,653 | 2,556 | 4,784 | 2,589 |

*From the tap* is a shipped wallet's payment of an order, with the read before it signs, until the merchant has verified it. *Spendable* is when the recipient can spend the money, and *abandoned* is the same for the transfers of senders that crashed.

Under attack, gateways fell behind, and the ledgers could not be judged. After the cut, payments took 14 s to return to normal. At 300,000, one gateway lost 38% of its time to other tenants.

## At full size

    scripts/many-machines STEP --set-up everyday --seconds 90 ...    # or attacked, or hostile

These are all five runs of `91427587` at 150,000 transfers a second, of 84 to 120 s each. A cell gives each of its runs. Times are p99, in ms, unless marked. The aims are our own, beyond the target.

| | 33 dark | 33 attacking | And 6,000 [hostile senders](../../crates/lab/README.md#floods-and-surges) a second |
|---|---|---|---|
| **Confirmed** | 402; 369 (aim 350) | 447; 504 (aim 500) | 664 (aim 600) |
| The same, median | 266; 262 | 291; 299 | 365 |
| The same, p99.99 | 754; 721 (aim 2,000) | 950; 1,008 (aim 2,000) | 1,376 (aim 2,000) |
| The same, slowest | 1,093; 881 | 1,518; 3,643 | 3,482 |
| In the worst 10 s | 447; 389 | 516; 590 | 795 |
| At the worst gateway | 447; 393 | 500; 541 | 754 |
| Through the Rust SDK | 418; 397 | 451; 504 | 655 |
| As a multiple of the floor | 1.5; 1.4 | 1.7; 1.9 | 2.5 |
| **Spendable** | 606; 582 (aim 550) | 647; 696 (aim 700) | 1,851 (aim 900) |
| **Read** | 1,098; 1,008 (aim 800) | 1,524; 1,638 (aim 1,500) | 19,923 (aim 2,000) |
| **Abandoned** | 1,065; 1,032 (aim 1,000) | 1,262; 1,311 (aim 2,000) | 9,962 (aim 5,000) |
| A validator's µs for a transfer | 13.3; 13.8 | 15.2; 15.4 | 16.9 |
| A link's bytes for a transfer | 113; 113 | 114; 114 | 110 |
| Time stolen from the worst machine | 26%; 11% | 13%; 13% | 14% |

The *floor* is what the machines can do with no protocol: [the same bytes](../../crates/lab/README.md#the-floor), sent, synced and acknowledged. Its p99 was 270 ms, taken once, just before the first run. A validator used up to 5.9 GiB of memory.

With 33 dark, the average payment takes about 260 ms. Of that, 183 ms is the round trip to the last voter, 23 more is spent on the links, and 21 in the gateway's queue. Validators take 11 to 17.

## The peak

    scripts/many-machines STEP --set-up peak --rate 400000 --seconds 60 ...    # or peak-attacked

**The highest rate with a p99 within a second was 400,000 a second,** with 33 dark. Each row is one run of `91427587`, of 60 s. Other tenants took up to 14% of a machine.

| The 33 | Offered a second | Settled a second | Confirmed, median | Confirmed | In the worst 10 s | Spendable | Read | Abandoned | A validator's µs |
|---|---|---|---|---|---|---|---|---|---|
| Dark | 400,000 | 397,000 | 381 | **901** | 1,278 | 1,245 | 3,441 | 3,277 | 9.8 |
| Dark | 420,000 | 416,400 | 418 | **1,491** | 1,868 | 1,917 | 4,325 | 3,310 | 9.4 |
| Dark | 500,000 | 496,000 | 565 | **1,540** | 1,819 | 3,506 | 4,719 | 4,391 | 8.3 |
| Attacking | 300,000 | 296,100 | 598 | **1,655** | 1,950 | 3,801 | 24,904 | 10,355 | 10.3 |

Every quorum needs the slowest honest validator, so give each one cores of its own. Its queues for verifying and for the rules set these times, though the run at 420,000 also met slow disks.

## What is missed

These are the misses of `91427587`.

- **Reads under attack.** Their p99 was 20 s with hostile senders, and 25 s at 300,000 a second ([Z702](../bugs/Z702-slow-reads-under-attack.md)). No run met its aim for reads.
- **Most other aims.** With 33 dark, confirming, spending and finishing miss theirs by 3 to 15%. With 33 attacking, one run missed 500 ms by 4. With hostile senders, all three miss.
- **The peak's aims,** which are a million a second with 33 dark, and 500,000 with 33 attacking. Under attack, no rate above 150,000 is shown to stay within a second.
- **Overload.** None of these runs was offered more than it could carry. In an older build, that [more than halved goodput](../bugs/Z700-overload-halves-goodput.md).
- **Checkpoints under attack.** Every run built a state under load. But of the four runs with attackers, only one certified a checkpoint before its load ended.
- **Not run at this size on any build:** slow validators and lossy links.

## On an ordinary network

Independent operators will be joined by the internet, which has small packets and loses some. [These runs](final-runs-on-one-machine.md#the-wide-area) are of `ad77b8da`, on [the emulator](../../crates/lab/README.md#an-emulated-wide-area), with 32 idle cores and no IFMA.

    lantern-lab bench --wan --loss 1 --validators 16 --faulty 5:dark --wallets 200000 --rate 12500 \
        --seconds 15 --reads 25 --crash-rate 0.01 --out run

Each cell has the p99 of three runs, in ms. The 100 validators had only 500 payments a second, and still kept the machine 66 to 80% busy. A star marks runs in which the emulator was overloaded, so their times are void.

| Case | Aim | 16 validators | 100 validators |
|---|---|---|---|
| 1% of packets lost, at random | 400 | Met: 295, 295, 291 | **Missed:** 524, 463, 520 |
| The same, with `--burst 4` | 700 | Met: 565, 614, 565 | **Not shown:** 942\*, 1,008\*, 729\* |
| A gateway hangs | 1,000 | Met: 860, 901, 893 | **Missed once:** 950, 1,098, 926 |
| A validator reboots | 1,000 | Met: 340, 307, 315 | **Not shown:** 877\*, 950\*, 893\* |

The first two rows have `f` validators dark. The last two have one fewer and no loss, and give the worst ten seconds of [SDK wallets](../../crates/lab/README.md#sdk-wallets).
When a gateway hung, others waited longer: merchants' feeds had a p99 of up to 1.3 s, and the load's own streams 2.3 to 2.4 s among 16.

[Parity](../../docs/operating.md#links-lose-packets) takes a transfer from about 109 bytes on each link to 187 among these 16. It costs less with larger batches: a third more at 24 KB.
A lossy link with no room for that is slower than on TCP alone, for a second or two at each try. Tries soon come only every four minutes.

## Beside consensus

We gave the same payments to two consensus systems, on one machine with 16 cores. This is with ten validators, three of them dark. The rate is the highest at which p99 stayed within a second, in three runs of three.

| System | Transfers a second | A validator's processor time, µs a transfer | What the sender gets |
|---|---|---|---|
| Lantern Pay, `0a79fc8` | 115,000 | 9.2 to 10.0, and 14 to 16 more at the gateways | A receipt that a quorum signed |
| Mysticeti, with a minimal ledger | 200,000 | 8.7 to 9.9 | One validator's word |
| CometBFT, with a minimal ledger | 31,000 | 41 to 43 | One validator's word |

The rates are not like for like, because Lantern Pay's load also signed and verified on those cores. The comparison has not been repeated on a later build.
[The journal](beside-other-systems.md) has the method, and every run.
