# Checks of the promises, and three that failed at full size

> 2027-01-02, `3efb171`. **A record.** It is of the code from `67ac48f` to `260a6af`. All but the last three runs had the flow control that [one
> queue](../decisions/one-queue.md) replaced.

These are the checks of the promises on real processes, up to `260a6af`, in order of time. Each was reported by a model that had written none of the system.
[The promises](../../check/promises.md) gives the result for the code that ships.

**At full size the check has failed three times: P5 was broken.** In [the eighth run](#the-eighth-run-full-size-and-it-failed-after-the-split), of `feafd80`, the network kept up
for 500 seconds of faults. Then the committee was split for 8 seconds, and the backlog grew until the load ended. 2.8 million payments took over 30 s, or were never
confirmed. Four honest validators never caught up (P9). In [the seventh](#the-seventh-run-full-size-again-and-it-failed-later), of `1219adb`, the fall came after 325 seconds, and
in [the sixth](#the-sixth-run-full-size-and-it-failed), of `9c5705f`, after 52. None showed a double spend, but in none could the ledgers be checked against the record account by account.

Five smaller runs broke no promise: three of `cf0e075`, and [two of `9c5705f`](#the-check-repeated). Nor did [the ninth and tenth](#the-ninth-and-tenth-runs-twenty-validators-on-one-machine), which came after those failures and were far smaller.

The first check was planned for 100 validators on 50 eight-core machines, at
150,000 transfers a second. Those machines could not be had, so it ran on one machine with 32 cores. A smaller
[third run](#the-third-run-power-cuts-partitions-and-delay) followed on 13 machines. [That leaves much out](#what-these-checks-do-not-show).

There were two runs on the one machine. Their loads, limits and faults were fixed beforehand, and each ran once. Three short rehearsals of the
scripts came first, on an earlier build. One was cut short, and the other two broke no promise. In one of those a
validator was given too small a budget, and stopped as documented. The raw results are in
[results/promises.jsonl](../../docs/results/promises.jsonl).

## The clients

Three shards of [the lab's load](../../crates/lab/README.md#the-load) pay, read, abandon, equivocate, withhold and overdraw. The checker reads
all that they send and get back, and then compares every honest validator's ledger with that record.

The load is told of no fault that comes from outside, and it never asks a validator anything because it has just come
back. So a fourth shard, `lantern-lab examine`, adds five kinds of client:

- **Payers** use the Rust SDK, and accounts that nobody else pays. After each receipt they read both accounts, which must
  be exact, and send the same bytes to one gateway again. At the end they deliver old receipts, in random order.
- **Subscribers** follow the payment feeds of four of those accounts. Each payment must be shown, or a gap reported.
- **Pockets.** Ten senders a second get a certificate with the liars' secret help, and lock everyone else on a rival.
  The recipient's read must count the transfer or list it. The receipt is withheld until the end, and must then pay.
- **Each honest validator is pressed** five times a second to sign those rivals, to mark a read, and to show an account.
  It must never sign one, never sign a position behind an earlier one, and say nothing while it catches up. Once it
  has recovered, it must hold what was confirmed before it vanished.
- **A forger** holds a listed gateway's key. Every three seconds it sends each honest validator a bad signature, and vouches for
  it: with the liars' votes alone, with those repeated, with votes in honest names, or with true votes for the well-signed twin.

`lantern audit` also runs, every minute.

## It can fail

Two controls went beyond what is promised, and the check said so.

- With two liars among four validators, the forger won 19 votes in 28 tries, and 286 of 450 withheld receipts did not pay.
- In an earlier check, all ten validators were put back by six seconds at once. The checker reported P2, P5 and P8 broken, and the
  added clients caught all 8 honest validators going back.

The subscribers have had no such control. `crates/checker/tests` breaks each promise in a record, and
`scripts/test-planted-bugs` does so in the rules.

## The first run: a timetable of faults

There were 20 validators, so `f` was 6. One signed everything, and one told each [lie](../../crates/sim/README.md#who-cheats) in turn.
There were three gateways and 4 million wallets. For 600 seconds the load offered 30,000 transfers a second, 1% of them
abandoned, with 300 reads and 12 cheats a second. One shard marked its resends as copies. Each disk budget was 1,400 MiB.
At most six validators were lying or being hurt at once.

| Second | Fault |
|---|---|
| 0 | Validators 8 and 18 have budgets of only 600 and 720 MiB, until they are restarted at 195. |
| 20 | 0 and 10 are killed, for 3 s. |
| 35 | 2 and 12 are paused, for 10 s. |
| 60 | 4 and 14 go back to their disks of second 50, and are not told. |
| 130 | A gateway is killed, for 10 s. |
| 150 | 5 and 15 are wiped. |
| 205 | 6 and 16 are paused, for 240 s, which is 7 million transfers. |
| 215 | 1 and 11 go back to their disks of second 15. Only 1 runs `lantern recover`. |
| 260 | 3 goes back to its disk of second 100, which holds a checkpoint, and is not told. 13 is restarted. |
| 300 | 7 is wiped, and is killed again in the middle of its recovery. 17 is restarted twice. |
| 350 | 0 and 10 share one busy core, for 30 s. |
| 360 | A gateway is paused, for 8 s. |
| 400 | 64 bytes are overwritten in the log of 5, and in six blobs of the checkpoint of 15. |
| 520 | 0, 2, 10 and 12 are killed, for 20 s. |
| 560 | Two of the three gateways are killed, for 10 s. |

All 17,819,035 payments of the load were confirmed, and all 180,965 abandoned ones settled. Half took under 25 ms, 99% under
320 ms, and the slowest 1.8 s. The 18 honest validators ended with the ledger that the record demands.

They made 18 checkpoints, and installed one ten times. Once a ledger held the fetched checkpoint already. All ten lost or damaged
disks were recovered, each within 9 s, and peers exposed all four undeclared ones. Validator 8 ran out of room once, stopped voting
for a second, and went on.

## The second run: faults at random

    lantern-lab bench --validators 31 --wallets 1000000 --rate 10000 --seconds 150 --faulty 5:lying \
        --chaos 1 --seed 1 --crash-rate 0.01 --reads 200 --out run

This adds cuts, and kills of every honest node at once, but not the added clients. Validators were killed 129 times, cut off 32,
paused 22, wiped 4 and rolled back 4. Gateways were hurt 20 times. There were 35 checkpoints. All 1,485,079 payments were
confirmed, 99% within 1.8 s and the slowest in 4.6 s, and all 26 honest ledgers were right.

## The result

This is how often each promise was put to the test. None failed once.

| Promise | The checker counted | First run | Second run | The added clients' own checks, in the first run |
|---|---|---|---|---|
| P1 | receipts verified | 17,856,152 | 1,569,682 | 3,375 false vouches won no vote |
| P2 | transfers sought in every final ledger | 18,016,852 | 1,500,305 | 45,516 signed positions, none behind the one before |
| P3 | slots for which two transfers were signed | 10,387 | 902 | 2,889,694 requests to sign a rival refused, 1,622,191 on a lock alone |
| P4 | overdrafts tried, and ledgers summed | 1,442 | 320 | 9 audits added up to the supply |
| P5 | payments timed against 30 s | 17,828,615 | 1,485,079 | 9,580 of those came from the SDK |
| P6 | transfers abandoned or withheld | 182,354 | 15,225 | 9,446 resends got their receipt, and none paid twice |
| P7 | certificates delivered | 5,926 | 6 | 1,839 of those were unknown to the validators until the end; 512 old ones paid nothing more |
| P8 | reads bounded | 181,389 | 30,304 | 19,160 reads exact; 5,926 pocketed transfers counted or listed |
| P9 | final ledgers of validators that lagged or crashed | 18 | 26 | |
| P10 | ledgers and answers of validators that lost a disk | 8 | 80,598 | Silent all 322 times that one was pressed while catching up; all 160 first answers held what had been lost |
| Feeds | | | | All 2,431 payments were shown |

Five things in the first run are no broken promise, but worth knowing:

- **Half the load's reads took over a second**, even in a second with no fault. The likely cause is that they read busy accounts,
  and so wait for abandoned transfers to be finished, which took 1.3 s.
- **A second's p99 passed one second four times**: in the first two, and at 470 and 471. No fault was in force then, but a checkpoint
  was being written, by every validator to the one disk. The worst ten seconds' p99 was 1.4 s.
- **The four feeds reported 45 gaps, and had left nothing out.** A gap says only that something may be missing.
- **A validator's memory peaked at 1,325 MiB**, with a ledger of about 400 MB.
- 134 resends got no receipt. Each was given one gateway, which may have been down, and one second.

## The third run: power cuts, partitions and delay

Another model, which also wrote none of the system, ran the same commit on 13 eight-core machines. They were virtual, and each
delayed what it sent by 0 to 110 ms. There were 10 validators, of which 4 and 9 lied, three gateways, and 4 million wallets. For 240
seconds the load offered 15,000 transfers a second, 1% of them abandoned, with 150 reads and 12 cheats a second, beside the added
clients. A checkpoint was due every 64 MiB. Load, limits and faults were fixed beforehand, and it ran once. One power cut was tried
before the load began, and did drop an unsynced file.

| Second | Fault |
|---|---|
| 17, 32 | Validator 0 loses power for 5 s, and then 6 for 3 s. |
| 47 | 1, 2 and 7 are cut off from the rest, for 12 s. A quorum then needs both liars. |
| 72 | 3 is paused, for 10 s. |
| 97 | All ten are killed at once, and lose every unsynced write. They start again at 106. |
| 136 | The committee is split five and five, with gateways on both sides, for 12 s. |
| 176 | 2 loses power, and comes back 3 s later with an empty disk. |
| 214 | 0 and 5 hear the rest, but are not heard, for 8 s. |
| 231 | 1 loses power, for 3 s. |

**No promise was broken.** All 3,564,116 payments were confirmed, all 35,884 abandoned ones settled, and the 8 honest ledgers were
right. Half the payments took under 394 ms. The spells with no quorum put the p99 at 13.0 s, and the slowest at 17.2 s. Payments
resumed about 3 s after the restart of all ten, and 2 s after the split. The wiped validator voted 7 s after it started.

| Promise | The checker counted, as above | The added clients' own checks |
|---|---|---|
| P1 | 3,821,087 | 564 false vouches won no vote |
| P2 | 3,604,612 | 4,062 signed positions, none behind the one before |
| P3 | 3,944 | 253,536 requests to sign a rival refused, 112,928 on a lock alone |
| P4 | 581 | 3 audits added up to the supply. A fourth, begun 7 s before all ten went down, ended with no validator answering |
| P5 | 3,566,077 | 1,961 of those came from the SDK |
| P6 | 36,455 | 1,944 resends got their receipt. 17 got none, from their one gateway in one second |
| P7 | 2,091 | 2,060 withheld receipts paid, 184 of them unknown until the end; 512 old ones paid nothing more |
| P8 | 36,571 | 3,922 reads exact; 2,060 pocketed transfers counted or listed |
| P9 | 8 | |
| P10 | 1 | Silent all 26 times that it was pressed while catching up; all 16 first answers held what had been lost |
| Feeds | | All 496 payments were shown, with no gap |

Two figures break no promise, but are worth knowing. Half the load's reads again took over a second. And the load resent
3.1 million times, all but 11 of them in the three spells with no steady quorum.

## The check, repeated

A further examiner, who wrote none of the system, checked `9c5705f`. The plan was again for 50 eight-core machines, and at first they could
not be had. So there were two runs on the machine with 32 cores. Loads, limits and faults were fixed beforehand, and each ran once.
Two small rehearsals of the scripts came first, on an earlier build. One hung in a script and was not judged. The other broke no promise.

**The fourth run** followed a timetable. There were 32 validators, so `f` was 10. Two signed everything, one refused at random, and one
told each lie in turn. There were three gateways and 2 million wallets. For 330 seconds the load offered 12,000 transfers a second, 1% of
them abandoned, with 120 reads and 12 cheats a second, beside the added clients. At most ten validators were lying or being hurt at once.

| Second | Fault |
|---|---|
| 15 | Validators 0 and 16 are killed, for 3 s. |
| 25 | 2 and 18 are paused, for 10 s. |
| 50 | 4 and 20 go back to their disks of second 40, and are not told. |
| 65 | A gateway is killed, for 10 s. |
| 80 | 5 and 21 are wiped. |
| 110 | 8 and 24 are restarted. Until then their budgets were 290 and 330 MiB, which they nearly spent. |
| 120 | 6 and 22 are paused, for 130 s, which is 1.6 million transfers. |
| 125 | 1 and 17 go back to their disks of second 10. Only 1 runs `lantern recover`. |
| 155 | 3 goes back to its disk of second 90, and is not told. 19 is restarted. |
| 180 | 9 and 25 are wiped, and are killed again 4 s into their recovery. |
| 210 | 10 and 26 share one busy core, for 20 s. |
| 215 | A gateway is paused, for 8 s. |
| 240 | 64 bytes are overwritten in the log of 11, and in three blobs of the checkpoint of 27. |
| 285 | Six validators are killed, for 15 s. |
| 312 | Two of the three gateways are killed, for 8 s. |

All 3,920,377 payments were confirmed, and all 39,623 abandoned ones settled. Half took under 29 ms, 99% under 357 ms, and the slowest
2.7 s. The 28 honest ledgers were right. All eleven lost, old or damaged disks were recovered, each within 9 s, and peers exposed all
four undeclared ones. There were 11 checkpoints.

**The fifth run** had faults at random. It is the second run's command, with `--chaos 2 --seed 2`. Validators were killed 128 times, cut off 28,
paused 15, wiped 4 and rolled back 4. Gateways were hurt 21 times. All 1,484,865 payments were confirmed, 99% within 1.7 s and the
slowest in 9.5 s. All 26 honest ledgers were right.

| Promise | The checker counted, in the fourth run | In the fifth | The added clients' own checks, in the fourth |
|---|---|---|---|
| P1 | 3,936,680 | 1,571,319 | 2,918 false vouches won no vote |
| P2 | 3,971,762 | 1,500,318 | 39,328 signed positions, none behind the one before |
| P3 | 5,640 | 879 | 2,488,506 requests to sign a rival refused, 1,493,823 on a lock alone |
| P4 | 842 | 331 | 5 audits added up to the supply |
| P5 | 3,928,128 | 1,484,865 | 7,751 of those came from the SDK |
| P6 | 40,429 | 15,451 | 7,612 resends got their receipt. 139 got none, from their one gateway in one second |
| P7 | 3,223 | 11 | 3,223 withheld receipts paid, 1,651 of them unknown until the end; 512 old ones paid nothing more |
| P8 | 40,406 | 30,316 | 15,502 reads exact; 3,223 pocketed transfers counted or listed |
| P9 | 24 | 26 | |
| P10 | 11 | 84,206 | Silent all 298 times that one was pressed while catching up; all 176 first answers held what had been lost |
| Feeds | | | All 1,949 payments were shown. Three gaps were reported, and had left nothing out |

None failed once. These figures break no promise, but are worth knowing:

- In the fourth run, p99 passed one second only in the first three seconds, before any fault. One audit took 23 s, and the others one.
- **The fifth run's slowest payment took twice as long as the second's**, and its reads' p99 was 8.5 s against 4.6. A gateway's memory
  peaked at 1,418 MiB against 1,016. The faults differed, so one run of each cannot tell whether the code is the cause.

## The sixth run: full size, and it failed

The same examiner then ran `9c5705f` once at full size. There were 100 validators on 50 eight-core machines, and twelve six-core machines
with a gateway and a shard of the load each. They were virtual, shared with other tenants, and in [four regions](first-runs-on-many-machines.md#the-machines).
Sixteen validators lied. There were 40 million wallets. For 570 seconds the load offered 150,000 transfers a second, 1% of them abandoned,
with 300 reads and 12 cheats a second, beside the added clients. Half the shards marked their resends as copies. A checkpoint was due every
768 MiB, which is more often than the default. Load, limits and faults were fixed beforehand.

**P5 was broken.** Of 84,644,303 payments, 20,142,792 were confirmed. 67,619,725 took over 30 s, or were never confirmed.

| Second | What happened |
|---|---|
| 0 to 43 | The network keeps up. Two validators are killed for 3 s, two are paused for 10 s, and four are paused to copy their disks. |
| 43 | The first cut is proposed. Most validators finish computing its state between 52 and 63. |
| 50 | The first read begins that will go unanswered for 30 s. |
| 52 | Two validators go back to old disks. Receipts fall from 138,000 a second to 56,000 by second 60, with about 20 validators faulty. |
| 100 to 500 | About 22,000 payments a second are confirmed. The backlog grows past 50 million. |
| 59 to 429 | No checkpoint is made. Five validators with small budgets stop voting at some point in the run. |
| After 570 | The load ends. Reads and deliveries work again. |

**We do not know the cause.** The fall began while the first checkpoint was being computed. Three validators' machines that we looked at were
then only 14 to 31% idle. No earlier run at this size had quorum reads or the added clients. The load's wallets do not back off, and its own
machines were soon short of processor time too. None of that excuses it: fewer than `f` validators were faulty, and a short fall became a lasting one.
The authors have since read the validators' counters, and [suspect the reads](../incidents/reads-at-full-size.md).

They then changed how reads are paced (`c66421a`). Another examiner checked that commit, only on one machine:

    lantern-lab bench --wallets 4000000 --seconds 150 --reads 300 --crash-rate 0.01 --validators 10 --faulty 2:lying --rate 20000 --chaos 73019
    lantern-lab bench --wallets 4000000 --seconds 150 --reads 300 --crash-rate 0.01 --validators 7 --rate 30000 --chaos 48611

In the first, all ten promises held, and all 2,970,206 payments were confirmed. **The second gave no verdict.** More than `f` validators were away for 13 s, and at 120 s the
lab ran out of file descriptors, with 19,800 connections open to its gateways. One validator had not yet voted again. Both ended the same way on the commit before.

The other faults went ahead, but on a network that was already far behind:

- Six power cuts, one on a slowed disk and one during a recovery. Each dropped one validator's unsynced writes, and killed its neighbour.
- Two validators cut off for 240 s, six unheard for 15 s, two on a lossy link, and the committee split in half for 8 s.
- Three wiped disks, three more old ones, two damaged ones, and a full one. Clocks 10 s behind and ahead. Four validators starved of cores.
- Sixteen validators killed at once for 15 s. Four gateways killed, and one paused.

| Promise | Result |
|---|---|
| P1 | No failure in 20,550,612 receipts, and 12,438 false vouches won no vote. |
| P2 | **Not checked to the end.** 73,414 signed positions never went back. |
| P3 | No failure in 9,758 slots with two transfers signed. 4,598,981 requests to sign a rival were refused. |
| P4 | None of 1,369 overdrafts was certified. The 66 ledgers that were read each held the exact supply. None of five audits ended in its 110 s. |
| P5 | **Broken**, as above. The SDK's own 599 payments were each confirmed within 30 s. |
| P6 | **Not checked to the end.** 375 resends got their receipt, and 224 got none from their one gateway in one second. |
| P7 | All 2,982 withheld receipts paid, 2,827 of them unknown until the end. 512 old ones paid nothing more. |
| P8 | No answer was stale, in 169,448 bounded within their shard, 732 exact and 521 of pockets. But **2,927 of the added clients' 10,176 reads got no answer in 30 s.** |
| P9 | **Not checked to the end.** |
| P10 | Silent all 5,718 times that one was pressed while catching up. All 128 first answers held what had been lost. Recoveries took 90 to 270 s, and two ended only with the load. |
| Feeds | 6 of 148 payments were left out, behind one reported gap. |

**The ledgers were never compared with the record.** Each load's summary lists its unconfirmed payments. One came to 435 MB, and they could not
be copied off the machines. The figures above come from their first parts, and from the added clients. Of the 84 honest ledgers, 18 were not
read in the 55 s that were left. Of the rest, 42 held 21,145,087 transfers and 24 held 21,145,147, and within each group the fingerprints were
equal. A few transfers were still settling then.

Three validators stopped by themselves, each with the documented last line, and were started again. Two were meant to: one had a full disk, and one
too small a budget. The third had 7,680 MiB, which is above [the least](../../docs/operating.md#size), and spent it while checkpoints were scarce.

To repeat it, follow [the steps below](#to-repeat-it) with `v0` to `v49` and `g0` to `g11`, and these options:

    prepare --validators 100 --wallets 40000000 --seed 20270103 --faulty 16:lying --disk-budget-mib 10000 --checkpoint-kib 786432
    load --shards 13 --seconds 570 --rate 162500 --crash-rate 0.01 --reads 325 --cheats 13
    examine --shard 12 --shards 13 --seconds 570

## The seventh run: full size again, and it failed later

A new examiner, who wrote none of the system, repeated the sixth run once on `1219adb`. The scripts, load, seed, faults, timing and limits were
the same, and so was the shape of the machines. The lab's load now keeps at most 512 idle HTTP connections to a gateway.

**P5 was broken.** Of 77,591,095 payments in eleven shards, 25,835,923 took over 30 s, or were never confirmed. The twelfth shard's summary was
not written in time, but its log looks the same. In all twelve, 24.6 million were unconfirmed when the load gave up.

| Second | What happened |
|---|---|
| 0 to 325 | The network keeps up. All 44,240,010 payments of those shards are confirmed: half within 270 ms, 99% within 455 ms, and the slowest in 2.5 s. All 89,375 reads are answered, 99% within 2.7 s. |
| 320 | **But validators that fell behind have stayed behind.** Fifteen honest ones lack over 1.5 million transfers. Six of them are restarting or recovering, and nine are voting. |
| 325 to 340 | Six more are unheard. With the liars, at most 28 are faulty. The backlog starts to grow, and a payment due at 334 is the first to take over 30 s. |
| 340 to 450 | The six are heard again, but receipts fall to about 30,000 a second. The backlog reaches 10 million. |
| 343 to 556 | No checkpoint is made. There had been ten, about one every 30 s. |
| 450 to 525 | Sixteen are killed, as planned, while ten others have yet to vote again. With the liars that is more than `f`, and almost nothing is confirmed. The sixteen vote 51 to 77 s after they start. |
| 453 on | **Twelve honest validators stop by themselves**, 19 times in all, with their budgets spent. Eight of them had the full 10,000 MiB. |
| 525 to 600 | Payments resume, far below the rate. The backlog peaks at 26 million. |
| 692 | The load has been gone for 90 s. 64 honest validators have each settled 61,348,880 transfers. **Twenty are behind, loading or stopped.** |

The likely cause is that a quorum came to need validators that were far behind. We did not prove that. These never caught up:

- Two that were paused for 12 s and then restarted, at second 52. They began to fetch a checkpoint again and again, and installed none. From
  second 320 they hardly moved, and they ended with 30 million transfers, under half.
- Two that were starved of cores from 170 to 210. They ended 10 million behind.
- Two that were cut off until 300. Fetching a checkpoint took over two minutes, and by then it was old. They were loading another at the end.

| Promise | Result |
|---|---|
| P1 | No failure in 55,976,615 receipts, and 14,492 false vouches won no vote. |
| P2 | **Not checked to the end.** 95,257 signed positions never went back. |
| P3 | No failure in 3,766 slots of the load with two transfers signed. 5,843,567 requests to sign a rival were refused. |
| P4 | **Not checked to the end.** None of 1,260 overdrafts was certified. No ledger was summed, and none of five audits ended in its 110 s. |
| P5 | **Broken**, as above. Each of the SDK's 16 payers also waited 30 s in vain, though only while more than `f` were faulty. |
| P6 | **Not checked to the end.** 1,830 resends got their receipt, and 83 got none from their one gateway in one second. |
| P7 | All 3,375 withheld receipts paid, 3,274 of them unknown until the end. Old receipts were not delivered again, since the payers had given up. |
| P8 | No answer was stale, in 92,368 bounded within their shard, 3,724 exact and 2,719 of pockets. But **65,111 of the load's 156,750 reads got no answer**, nor did 758 of the added clients' 13,951. |
| P9 | **Not met while the run lasted**, as above. No time is promised. |
| P10 | Silent all 5,685 times that one was pressed while catching up. All 112 first answers held what had been lost. Seven recoveries took 102 to 219 s. |
| Feeds | All 479 payments were shown, with no gap. |

**No honest ledger was read, so none was compared with the record or with another.** `state` waits for a ledger to come to rest, and none did in the
62 s and then 15 s that could be given. A few transfers were still settling. The loads' summaries were again too large to copy, so the figures come
from their first parts, the logs and the added clients.

Two faults did less than was meant. Copying two disks took until the second at which they were restored, so they were hardly old, and did not recover.
And the validator whose disk was filled did not stop.

## The eighth run: full size, and it failed after the split

Another examiner, who wrote none of the system, repeated the seventh run once on `feafd80`. The scripts, load, seed, faults, timing and limits were
the same, and so was the shape of the machines. This time all thirteen shards' records were merged.

**P5 was broken.** Of 84,644,303 payments, 2.8 million took over 30 s, or were never confirmed. 1,146,018 were unconfirmed when the load gave up.

| Second | What happened |
|---|---|
| 0 to 500 | The network keeps up. All 74,249,313 payments are confirmed: half within 283 ms, 99% within 582 ms, and the slowest in 4.2 s. The worst ten seconds have a p99 of 1.6 s. Every read begun before 499 is answered. |
| 450 to 541 | Sixteen are killed for 15 s, and payments keep up. The sixteen vote 33 to 76 s after they start, nine of them only after the split. |
| 503 to 511 | The committee is split in half, so there is no quorum. The backlog reaches 1.6 million by 515. |
| 515 to 570 | **The backlog goes on growing, to 3.9 million.** About 108,000 payments a second are confirmed. With the liars, at most 28 validators are faulty or not voting in samples 20 s apart. The load resends 175 million times in all, against 179,000 before 500. |
| 500 on | **Quorum reads all but stop.** Of the load's last 21,000, only 35 are answered. |
| 485 to 627 | No checkpoint is made. There had been one about every 30 s. |
| 690 to 722 | 80 of the 84 honest validators have each settled 84.52 million transfers. **Four are loading or stopped.** |

We did not find why the network stayed below the rate after the split. Most laggards now caught up under load, among them those that were paused or starved of cores. These did not:

- The two that were cut off until 300, and the two on the machine whose disk was filled. All four spent the full 10,000 MiB, and stopped.
- One with a small budget, which was wiped at 350 and lost power at 360. It voted again only at 693.

**Eight honest validators stopped by themselves, 18 times in all.** One stop was meant, for the full disk. The others were for a spent budget, three of them before the split.

| Promise | Result |
|---|---|
| P1 | No failure in 84,359,314 receipts. No false vouch won a vote. |
| P2 | **Checked only by count.** Each of 76 ledgers held a possible number of transfers. Too many payments were in doubt to check which. No signed position went back. |
| P3 | No failure in 9,760 slots with two transfers signed. |
| P4 | The 76 ledgers each held the exact supply, and none of 1,369 overdrafts was certified. No audit ended in its 110 s. |
| P5 | **Broken**, as above. |
| P6 | **Not checked to the end.** 851,862 of 855,697 abandoned transfers were seen to settle. |
| P7 | No failure in 4,496 certificates delivered. |
| P8 | No answer was stale, in 151,194 bounded. But **20,997 of the load's 171,000 reads got no answer**, nor did some of the added clients'. |
| P9 | **Not met while the run lasted**, as above. The checker also reports 65 violations: see below. |
| P10 | No validator spoke while it caught up, or lacked afterwards what it had lost. Seven recoveries took 70 to 163 s. **The checker reports 7 violations**: see below. |

Those 72 reports say that a ledger ended behind the fullest one, by 260 transfers in every example kept. But 72 ledgers were read at about second 645, and four
at about 715, and transfers were still settling in between. That probably explains them. The 72 were not read again, so it is not proved. Eight honest ledgers were not read at all.

The examiner made one mistake. `state` and the packing of logs began at 623, and the added clients ended only at 637. So their counts of tries were lost, though their
record and their failures were kept. Their only failing check was that a read is answered within 30 s.

## After the eighth run: faults at random, on one machine

**The eighth run's failures stand.** The next fix, `df3cba8`, changes only disk budgets under 100 MiB, and was not run at full size. Another examiner,
who wrote none of the system, ran it once under each of the two commands given with [the sixth run](#the-sixth-run-full-size-and-it-failed), on 16 cores of a busy machine.
**Both were slow under faults:** p99 was 4.7 s and 14.5 s, and the slowest payments took 6.4 s and 22.2 s, against a limit of 30. In the second, four abandoned transfers
were lost with their only holder's disk, and were sent again, as P6 allows. The checker found all ten promises held in both. All 2,970,153 and 4,455,073 payments
were confirmed, all 29,847 and 44,927 abandoned ones settled, and the 8 and 7 honest ledgers matched the record. P7 was tried only 72 and 19 times.
The faults' seeds were known to the authors, who had mended a bug that the second found. The traffic's were new: `--seed 3904761150` and `3944885741`.
These runs cannot show full size or rate, recovery from a split at that rate, delay between machines, or a tight disk budget, so they do not test the fix itself.
The stores were in memory and no power was cut, so they say nothing of `fsync`. The added clients took no part.

## The ninth and tenth runs: twenty validators on one machine

**[The eighth run's failure](#the-eighth-run-full-size-and-it-failed-after-the-split) stands. Nothing since has run at full size.** These runs had a fifth of its validators and a third of its rate.

**The tenth run** was of `3af42ff`, which was then the final code. An examiner who wrote neither the system nor the script ran what is now `scenarios/twenty-validators.toml` once, with its defaults, on an idle
machine with 32 cores. There were 20 validators, so `f` was 6, and three lied. There were six gateways and 4 million wallets, and the stores were on disk. Relays put the nodes at four
sites, with round trips of 64 to 220 ms. For 310 seconds the load offered 50,000 transfers a second, 1% of them abandoned, with 300 reads and 12 cheats a second, beside the added clients.

| Second | Fault |
|---|---|
| 3 | Validators 0, 10 and 15 are killed, for 2 s. |
| 15 | 2 is cut off, for 120 s, which is 6 million transfers. |
| 15, 27, 130 | 4 and 9, then 11, then 14 are paused for 10 s, and their disks are copied. |
| 27, 80, 170 | 1, 7 and 12 are wiped. 12 is killed again during its recovery. |
| 40, 58, 110, 164 | 9, 4, 11 and 14 go back to those copies. Only 9 and 11 run `lantern recover`. |
| 45, 120, 190 | A gateway is killed for 10 s, one is paused for 8 s, and two are killed for 10 s. |
| 98 | 64 bytes are overwritten in the log of 16. |
| 145 | 8 and 17 share one busy core, for 17 s. |
| 215 | 3, 5 and 18 are killed, for 10 s. |
| 232 | The committee is split ten and ten, with three gateways on each side, for 8 s. |

**All ten promises held.** All 15,344,835 payments were confirmed, all 155,475 abandoned ones settled, and the 17 honest ledgers matched the record.

| Due in seconds | Half within | 99% within | The slowest payment | The slowest read |
|---|---|---|---|---|
| 0 to 230 | 270 ms | 549 ms | 2.3 s | 3.5 s |
| The whole run, with the split | 270 ms | 10.7 s | 19.9 s | 23.2 s |

The split left a backlog of 470,000, which was gone 20 s after it healed.

The faults took effect. The validator that was cut off had no peer and settled nothing, the starved ones had queues of a second, and no receipt came for seven seconds of the split.
All eight lost, old or damaged disks were recovered, in 10 to 24 s, and peers exposed both undeclared ones. Outside the split, at most three honest validators were silent, cut off
or catching up before they could vote, in samples a second or two apart. With the liars that is `f`. At about second 28, two more were voting, but still behind after their pause. The three that were killed at 215
voted again only after the split. The relays were late 13 times, by 0.8 s at most, and only the gateways' were.

The same examiner then ran [the two commands with faults at random](#the-sixth-run-full-size-and-it-failed) once each, with stores on disk and new traffic: `--seed 2014191573` and `606469888`.
All ten promises held in both. All 2,969,724 and 4,455,144 payments were confirmed, all 30,276 and 44,856 abandoned ones settled, and the 8 and 7 honest ledgers were right. **Both were still slow
under faults,** which at times stop every honest node: p99 was 2.7 s and 14.9 s, and the slowest took 7.5 s and 21.0 s. In the second, nine abandoned transfers were lost with their only holder's disk, and were sent again.
The slowest abandoned one took 28.0 s to settle.

| Promise | The checker counted, in the tenth run | At random | The added clients' own checks, in the tenth |
|---|---|---|---|
| P1 | 15,531,807 | 3,268,273 and 4,638,488 | 1,578 false vouches won no vote |
| P2 | 15,505,605 | 3,000,383 and 4,500,297 | 12,826 signed positions, none behind the one before |
| P3 | 5,301 | 900 and 893 | 804,304 requests to sign a rival refused, 514,478 on a lock alone |
| P4 | 749 | 295 and 311 | No audit was run |
| P5 | 15,346,526 | 2,969,724 and 4,455,144 | 1,691 of those came from the SDK |
| P6 | 156,211 | 30,589 and 45,159 | 1,633 resends got their receipt. 58 got none, from their one gateway in one second |
| P7 | 2,905 | 73 and 6 | 2,902 withheld receipts paid, 1,117 of them unknown until the end; 512 old ones paid nothing more |
| P8 | 93,736 | 45,313 and 45,303 | All 12,195 reads answered within 30 s; 3,382 exact; 2,902 pocketed transfers counted or listed |
| P9 | 15 | 8 and 7 | |
| P10 | 8 | 96,266 and 73,784 | Silent all 228 times that one was pressed while catching up; all 128 first answers held what had been lost |
| Feeds | | | All 424 payments were shown, with no gap |

One tidying of the code came later. A reviewing model found that it changes no behaviour, and the check was not repeated for it.

No test or check was weakened between `b59e702` and `3af42ff`. The two tests of liars that hide an overload are no longer ignored, and pass unchanged.

**The examiner of the tenth run did not run what follows.**

**The ninth run** was of `b59e702`, by an earlier examiner. Its script and raw records were lost, so only its report remains. It had the same shape, but its stores were in memory, and its seed was 20270109.
All ten promises held. All 15,344,735 payments were confirmed, all 155,265 abandoned ones settled, and the 17 honest ledgers matched. In seconds 0 to 230, p99 was 282 ms. Around the split the slowest
payment took 15.9 s, and the slowest read 27.8 s. So the tenth's payments were slower. The script, the disks and the code all differ, and we cannot tell which is the cause.

**The authors' own experiments broke P5.** They ran [the split alone at 70,000 a second](../incidents/slow-reads.md#with-real-processes), which they put at 85% of the machine's capacity.
The examiner checked these figures against the runs' output. Every payment was confirmed in the end, and nothing failed but the limits of time.

| Code | The slowest payment, s | Payments over 30 s, of 6,929,705 | The SDK's reads with no answer in 30 s |
|---|---|---|---|
| `b59e702` | **30.2**, **40.1**, 27.8 | 1, 266, 0 | 6, 0, 5 |
| `3af42ff` | **47.2**, 26.0, **43.4** | 7,169, 0, 249 | 0, 0, 0 |

So each broke it in two runs of three, and the later code's worst was the worse. The authors blame [seniority, which does not travel between gateways](../incidents/overload.md#seniority-does-not-travel).

**A review found a wrong answer that no run of this check had caught.** In older code, [a list of undecided transfers could leave one out](../incidents/slow-reads.md#a-list-that-left-a-transfer-out). `3af42ff` fixes it, and a trap
tests that. The added clients pocket only a sender's first transfer, so they still could not catch it. One of the authors' runs also reported a pocketed transfer as neither counted nor listed, 30 s after a split.
That run's record was not kept, but [one bug gives exactly that report](../incidents/undecided-lists.md): no list could arrive while validators took over 5 s to answer. It is mended.

## Three runs with one queue

A new examiner, who wrote none of the system, made three runs of `260a6af`, once each, on one machine with 32 cores. Loads, limits and faults were fixed
beforehand. **No promise was broken, and no limit was missed.** One later commit, `aa03d6e`, changes only the references in the lab's traffic.

| Run | Network and load | Faults | Confirmed | Half within | The slowest payment | The slowest read |
|---|---|---|---|---|---|---|
| [`twenty-validators`](../../scenarios/twenty-validators.toml), unchanged | 20 validators, three lying. 50,000 a second for 310 s | Those of the tenth run | All 15,344,835 | 207 ms | 11.4 s | 14.1 s |
| [`every-fault`](../../scenarios/every-fault.toml) | 10 validators, one `worst`, with a reserve and the shipped wallets. 15,000 a second for 125 s | Kills, pauses, cuts, starving, a wiped disk, a damaged one and two old ones. A split of 8 s, and a kill of every honest validator | All 1,837,293 | 112 ms | 9.7 s | 11.1 s |
| An outside client | A `localnet` of seven honest validators, with two indexers and a treasury. 600 a second for 105 s | Below | All 63,486 | 10 ms | 6.0 s | 6.1 s |

In the first, no payment took over 1.2 s before the split, and p99 was under a second again 6 s after it healed. With the spells that had no quorum,
p99 was 7.5 s in the first and 7.7 s in the second. All twelve lost, old or damaged disks were recovered, each within 10 s.

**The outside client** was written in Python from [the protocol's page](../../docs/protocol.md), and is not in this repository. It used only the HTTP APIs, and verified every
receipt and read itself. Validators were killed, paused until there was no quorum, wiped twice, rolled back once, and all killed at once. One gateway was killed and one paused.
One indexer was killed, and the other lost its database. The treasury was killed, and later got a database that was 15 s old, after which every request was repeated.
For the last reads two validators were stopped, so that each quorum needed all three that had lost a disk. As a control, its check caught a short certificate, a stale read, a wrong
payout and a missing transfer that were put into a copy of its record.

This is how often each promise was put to the test. None broke once.

| Promise | Counted | `twenty-validators` | `every-fault` | The outside client |
|---|---|---|---|---|
| P1 | Receipts verified | 16,258,099 | 1,896,445 | 70,004 |
| P2 | Transfers sought in every final ledger | 15,507,274 | 1,878,165 | 33 accounts' last reads held all that was confirmed |
| P3 | Slots for which two transfers were signed | 5,308 | 1,853 | 259 |
| P4 | Overdrafts tried, and ledgers summed | 749 | 240 | 259 overdrafts, one sum and one audit |
| P5 | Payments timed against 30 s | 15,348,191 | 1,839,199 | 63,486 |
| P6 | Transfers abandoned or withheld | 156,211 | 37,911 | None. 6,264 resends got their receipt |
| P7 | Certificates delivered | 2,902 | 1,068 | 300 old ones |
| P8 | Reads bounded | 93,736 | 18,954 | 24,452 |
| P9 | Final ledgers of validators that lagged or crashed | 15 | 9 | Only through the last reads |
| P10 | Final ledgers of validators that lost a disk | 8 | 4 | Only through the last reads |
| P3 | Requests to sign a receipt's rival, refused | 918,545 | 220,022 | |
| P10 | Times that one was pressed while catching up, and was silent | 142 | 99 | |
| Feeds | Payments shown, or covered by a gap | 859 | 477 | |
| Indexers | A follower saw a confirmed transfer exactly once | | | 127,480 |
| Indexers | An account's history added up to a quorum read | | | 4,730 |
| Indexers | Receipts fetched by id and verified | | | 1,000 |
| Treasury | Withdrawals paid exactly once | | | 1,812 |
| Treasury | Deposits in the statement, which added up to the balance | | | 750 |

**The same three runs were first made of `fccea0f`, and one failed.** The two smaller ones passed, as had a light rehearsal of each on `bdb5f46`. In `twenty-validators` the lab could not start validators
3, 5 and 18 again at second 225, with "No such file or directory". Its binaries were replaced by a new build at that moment. So 14 of the 17 honest ledgers were compared, and
it exited with 1. All payments were confirmed, the slowest in 11.3 s, and the checker reported no promise broken.

**None of those three met [a deadlock](half-a-second.md#a-deadlock) that `fccea0f` had.** The authors saw P5 broken once in `scenarios/partition.toml`, and `260a6af` is their fix, which is why the
check was repeated. So these runs cannot show that it is gone. A unit test shows the deadlock, but that it caused that failure is an inference.

**Not exercised:** full size or rate, a load near the capacity, more than one machine, power cuts, lost packets, moved clocks, full disks and floods. Only one validator was `worst`, and
[a third of the committee like that](full-size-with-one-queue.md#what-is-missed) is much harder. Nor were ClickHouse, PostgreSQL, two treasury instances, a lost send log, limits, cancelling, webhooks or the cold key.
The indexers and the treasury met no Byzantine validator. The lab's raw results are in [results/promises.jsonl](../../docs/results/promises.jsonl).

## What these checks do not show

The sixth, seventh and eighth runs had most of what is missing below, but all failed, and their ledgers were not compared with their records account by account. The eighth's
first 500 seconds show speed under faults, and no more. So this is about the runs that passed. **None shows that the eighth run's failure is mended.**
No code since `cf0e075` has passed a check with power cuts, or on more than one machine.

- **Full size.** None had 100 validators or 40 million wallets. Here a
  state was built or fetched in seconds, so a checkpoint's turn and the disk budget were never tight for long.
- **Distance at full rate.** Only the third, ninth and tenth runs had delay and partitions, with at most 20 validators at a third of the rate. No link was made
  to lose or reorder packets, and no split lasted over 12 s. The tenth's relays have no slow start and never back off, so a cut may heal sooner than a real one.
- **A vote that leaves just before its sync.** The third run's disks were not slowed, so its power cuts would expose a vote that is
  never synced, but hardly that. The simulator covers it. No gateway lost power, nor a validator in the middle of a recovery:
  only the earlier checks did that, on code without vouching, outlines or sifted installs.
- **Overload.** The tenth run had room to clear its backlog. With 40% more load, P5 failed then, and [has since held once, narrowly](../incidents/draining-beside-the-worst.md#the-split). The one machine was a third idle in the first run, and a sixth in the fourth, and the vouches that were counted were few, many of them the forger's. Refused copies were not counted.
- No clock was moved, no disk was full, and no validator stopped for want of room. The only lying gateway was the forger.
- Ledgers were compared by fingerprint. That checks each sum, but not that some order of events funds every transfer.
- Only the added clients' reads must end within 30 s. The load's are judged for freshness, and one took 30.8 s in an experiment that passed.
- A reported gap would have excused any earlier payment. None needed that.
- The wallet's outbox and the TypeScript SDK took no part. The merchant service and the indexer did only in [the three runs with one queue](#three-runs-with-one-queue).

## Earlier checks

Commits `67ac48f`, `3714345` and `e741adb` were each checked once on 15 virtual machines, with the same seed, load and faults. There
were 10 validators, two of them lying, 4 million wallets, and 15,000 transfers a second for 420 seconds. There was no subscriber or
forger. Besides kills, pauses, and old and empty disks, those runs had a one-way cut, two splits of the committee, and power cuts that
dropped unsynced writes: two of them on every validator and gateway at once, and one in the middle of a recovery.

None broke a promise. The last two each confirmed all 6,236,686 payments, the slowest in 10.3 s, across three spells with no
quorum. A sync took under a millisecond there. So those power cuts would expose a vote that is never synced, but hardly one that
leaves just before its sync. The simulator covers that.

## To repeat it

The tenth run is [one command](../../crates/lab/README.md#scenarios), which exits with 0 if every promise held. The second line is the experiment that broke P5, and the third is the second of the three runs with one queue.

    lantern-lab scenario scenarios/twenty-validators.toml --cache cache --out run
    lantern-lab scenario scenarios/split.toml --cache cache --out run-split
    lantern-lab scenario scenarios/every-fault.toml --cache cache --out run-every-fault

For the earlier runs, follow [the lab's steps](../../crates/lab/README.md#on-many-machines). In the first run each "machine" was a loopback address with a folder of its
own: `v0` to `v9` with two validators each, and `g0` to `g2`. `$ME` is its name, and `$T` is a time some seconds ahead.

    # everywhere
    lantern-lab prepare --validators 20 --wallets 4000000 --seed 20270101 --faulty 2:lying \
        --disk-budget-mib 1400 --checkpoint-kib 131072 \
        --validator-hosts v{0..9} --gateway-hosts g{0..2} --host $ME --dir net --cache cache && sync
    # everywhere, and again after each kill
    lantern-lab up --dir net &
    # on g0, and likewise on the others. The fourth shard's share of each rate is not sent.
    lantern-lab load --dir net --shard 0 --shards 4 --near 0,1,2 --start-at $T --seconds 600 \
        --rate 40000 --crash-rate 0.01 --reads 400 --cheats 16 --out results/load.summary
    # on g1
    lantern-lab examine --dir net --shard 3 --shards 4 --start-at $T --seconds 600 --out results/examine.summary
    # everywhere, once those have ended
    lantern-lab state --dir net --out results/state.summary
    # anywhere, with the results copied there
    lantern-lab merge --cache cache --out run */results/*.summary

The fourth run had `v0` to `v15`, and these options in their place:

    prepare --validators 32 --wallets 2000000 --seed 20270104 --faulty 4:lying --disk-budget-mib 540 --checkpoint-kib 49152
    load --seconds 330 --rate 16000 --reads 160 --cheats 16
    examine --seconds 330

Inject the faults with whatever your machines offer. To copy a disk, pause the validator and copy `net/validator-N/store`.
To wipe or restore it, kill `up`, delete or replace that folder, and run `up` again. To declare a restored one, first run
`lantern recover --config net/validator-N/config.toml`. A power cut also loses the lab's samples in `net/diary.jsonl`, which
spoils some figures but no verdict, so link that file to another disk.
