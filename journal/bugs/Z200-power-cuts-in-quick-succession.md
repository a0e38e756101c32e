# Z200: Power cuts in quick succession leave no time to pay

> 2027-01-02, `f595b9b`. **Traced. What is left is a limit, if a second reader agrees.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#four-arguments),** which is a model, accepted that no design with no anchors is sure to pass. That does not show that the runs which failed had to.

**Traced for 0.4.0.** These are all the runs, of release builds, unchanged and with no anchors. Other work kept the machine's load between 30 and 240. No money was lost or spent twice. In the two starved runs, some reads were flagged as undecided, and their lists got no answer.

| Build | Shared cores | Result | The slowest payment, in s |
|---|---|---|---|
| `3d85936a` | 10 | Passed | 18.2 |
| `3d85936a` | 4 | **Failed:** a read took 30.1 s. And after its clock jumped, a `joining` validator showed an account, which was [Z7002](Z7002-a-snapshot-answers-from-its-old-ledger.md) | 20.6 |
| `7632d766` | 3 | **Failed:** 251,000 of 396,000 were confirmed, and 2,564 were told `receipt_expired` | |
| `7632d766` | 2 | **Failed:** 115,000 were confirmed | |
| With [quicker reports](Z7691-a-recovery-is-slower-than-0.2.0s.md) | 10 | **Failed,** passed, passed | **30.8**; 24.7; 18.2 |

There are two causes.

**The liar chooses when a reboot of all ends.** That needs its report. In the run of 30.8 s, nobody was admitted in either of the 8 s between the cuts at 65, 76 and 87, and every payment was confirmed afterwards. The logs do not say which lies it told.
It tells another every 1 to 4 s. In the simulator, among four, a reboot takes about a second beside most. It takes 3 to 5 s beside `forges`, 7 s beside `slow`, and never ends beside `stalls` or `lies-in-recovery`. Beside the changing liar, 60 reboots took 0.6 to 8.1 s.
We guessed that some lie had a lasting effect, such as a phantom in its feed. None has: `waits::a_reboot_of_all_ends_soon_after_its_liar_stops_lying`.

**The proof that no design is sure to pass.** From second 64.65 until 94.65, every honest validator that runs has rebooted. The liar may keep to `stalls` for all that time, and then looks like an honest validator whose answers are slow.
By [U36](U36-a-mass-reboot-beside-a-dark-validator.md), no safe design with no anchors votes meanwhile: three of the nine could have old disks, and have certified a payment with that one and three liars. So the payments of second 64.65 miss their 30 s. That shows no more than a chance of failing. A design with fewer round trips would fail less often than ours.

**Payments that never got a receipt had settled, and their receipts had been pruned.** The lab now says so. The budget is 32 MiB, of which two states take 13, and a checkpoint comes every 4 s. On a starved machine, a sender's next try can come later than the log lasts.
The scenario has no vault or indexer. A real network has a budget of gigabytes, and must choose where receipts go. It did not show with four cores or more.

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** A reboot of all takes a few round trips, and no wait for clocks. `with_no_anchors_power_cuts_in_quick_succession_leave_time_to_pay` passes. That is the simulator. **On real processes, the unchanged scenario passes only sometimes.** All runs were release builds, on a machine whose cores other work kept full, and every promise of safety held.

| Build | The slowest payment, against 30 s | A reboot of all nine | Of validators 0 to 3 |
|---|---|---|---|
| `831411b7` | 20.8 s: passed | 2 to 4 s four times, and 5 to 7 s once | 3 s, twice |
| `831411b7` | **44.2 s: failed,** for 11,924 payments | 3 to 5 s four times, and **12 s** once | 5 s, and **12 s** |

With more than `f` rebooted, those that doubt need a report from every peer, and so from the liar, which never reboots. In the failed run, the 12 s from second 90 ended just as four validators were cut again, so nobody was paid from 88 to 111.

**Why those two took 12 s was not found.** The liar stalls for 1 to 4 s at a time. But 12 s is also an ordinary reboot plus one grace of 8 s, which a voter [skips](../../crates/validator-rules/src/lives/lodging.rs) only within 3 s of holding more than `f` claims at once. A claim that comes later, as after a stall, would get its whole grace.
To skip it until a quorum is seen to vote again might mend that. It was not tried, since no such change can make the scenario sure to pass: a liar can withhold its report for ever, which is [U36](U36-a-mass-reboot-beside-a-dark-validator.md), a proved limit. Anchors remove both.

The scenario has another close call. From second 161, two validators that have rebooted wait for two others with full disks, and vote only at about 182.

The rest of this page is from before lineups.

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** An anchored validator votes again as after a kill, and the open test passes so. So does the scenario, [with `--anchors`](../decisions/anchors.md#the-cost). Without an anchor each reboot still begins the wait again, which is now 13 s.

**Without an anchor it is a wait, and no wrong answer.** `/ready` says `doubting`, batches and reads are refused, and it ends with no operator once the machines stay up. Some wait is beyond any design: a rebooted machine with its whole disk is, bit for bit,
one that voted again and was then put back. So it must hear from its peers after each boot, and nothing on its disk can show that it already has. The *length* is not shown to be needed. It comes from fencing by time.
Votes that named every voter's incarnation might need only round trips, but would change what a receipt is. That was not tried. The rest of this page is from before.

## How it showed

[`scenarios/power-cuts.toml`](../../crates/lab/one-machine.md) passed on `8fbde3f`, where the slowest payment took 6.7 s. On `f595b9b` it **fails: payments waited up to 148 s, and reads 143 s, against a limit of 30.**
All 396,021 payments were confirmed in the end. P1 to P4, P6, P7, P9 and P10 held, and so did the checker's bounds on 2,969 reads.

Nobody could pay from second 4 to about 37, nor in this stretch, which holds the 148 s. A quorum is seven of ten, and one of the ten lies.

| Second | What the logs show |
|---|---|
| 65 to 90 | All nine honest validators lose power three times, and are up for 8.3 and 7.8 s in between. None votes |
| 90 to 122 | Validators 0 to 3 are cut again after 12.6 s, and again after 11 s. The other five vote from 115, which is too few |
| 122 to 144 | Validators 1 and 2 get wrong clocks and are cut. So validator 0 has only six to ask. Then all nine are cut |
| 144 to 187 | Validators 3 and 4 are cut at 158, and 0 and 6 stop at 164 and are cut at 168. Three vote by 175, and six by 187 |
| 187 to 193 | Their budgets of 32 MiB are full. The first checkpoint since 63 comes at 189, and payments resume |
| 193 to 216 | A backlog of 248,000 drains |

So 122 s had no quorum of voters, and the rest is the backlog. Two things made it somewhat worse. The five voters filled their budgets with votes on a backlog that could not be certified, and no checkpoint can free them without a quorum.
A full validator then also catches up late ([Z12](Z12-leeway-beyond-the-budget.md)). And validator 3, which had lost its disk at 45, had not recovered by 65. It then gave no report until 192, since a recovery counts only voters.
The logs also showed [Z201](Z201-each-install-begins-the-doubt-again.md).

The run has two more complaints:

- **`P8 a withheld transfer is counted or listed`.** The sender had split the votes, and the read was flagged as undecided, as it must be ([J21](J21-split-vote-read.md)). The request for the list then got no answer, for lack of a quorum.
  A second read also gave 0. The lab does not print that one's flag, so the record shows no wrong answer, and cannot rule one out there.
- **The witness of `skew` at 127 saw 25 looks of 26.** Its first look, at 127.4, fell in the victims' wait after their start at 121.5. `/status` then answers 503, which the script counts as not seen. Every run below did the like.

## The cause

After a reboot, a validator [doubts its disk](../../docs/design.md#old-disks). It waits 3Δ, takes a fence, and 2Δ + W later asks voters for their locks. After 3 s it also asks others in doubt, and waits up to 3 s for them.
By default that is 13 s, or 16 to 19 s if most reboot together. Each new cut begins it again, since nothing on a disk in doubt can show that the wait was served.

## The fix

There is none. Two were built, and the unchanged scenario was run on each, on cores that other work also loaded. Neither was kept.

| Build | A reboot of all | Result |
|---|---|---|
| Skip the wait for voters once every peer has reported, doubts or recovers | 13 s by the sum. The first took 17 s in place of 19, with two cut off | Fails: 141 s |
| Also, if over `f` doubt, they report to each other as soon as their clocks pass the fence | 8.9 s at best | Fails: reads took 87 s, and nobody was paid from 66 to 99. It also gives up the wait for voters, which weakens V1's fix, and broke one trap |
| `f595b9b` with `trust_disk = true`, as a diagnosis | 16 s, since it counts itself only after the same wait | Fails: reads took 136 s |

The safety promises held in all three. In the last two, 20,691 and 55,293 payments still had no receipt when the clients stopped, though many of those had settled. In the last the cores were saturated.
Such small budgets may have pruned the receipts first. In the second run, one validator's log shows a full budget and three checkpoints in 8 s, while 75,000 transfers settled.
The scenario has no indexer, and the lab's load sends a payment again whatever it is told, even `receipt_expired`. But it does not record what it was told, so **that was not proved.**

**Shorter waits cannot pass this timetable.** [The safety argument](../../crates/safety/src/recovery.rs) needs 3Δ before the fence, and Δ more for clocks to pass it. That is 8 s from each start, before any work.
A payment of second 64.65 is due by 94.65. Until then the validators are up for 8.32, 7.79 and 4.89 s. So loading, catching up, all reports and thousands of payments would have to fit into 0.32 s.
This does not show that no fix is possible. A smaller Δ would shorten the wait, but asks more of clocks. A hardware counter that no snapshot holds would remove the doubt. Neither was tried.

## What it cost

V1's fix stays because the old bug was worse: one old disk and `f` liars spent money twice, in eight runs of eight. This one only delays, and ends by itself when the cuts do.

## Tests

`with_no_anchors_power_cuts_in_quick_succession_leave_time_to_pay`, in `crates/sim/tests/traps/reboots.rs`, is expected to fail. All four validators are up for 40 s in all, and nobody is paid.
Before it fails, it checks that they come back and settle the payment once the cuts stop. The same timetable with kills passes. CI does not run the scenario, which needs root.

## The independent attack

There is no fix to attack.

## The verdict

A model that wrote none of the argument checked it, by reading. **Only a wait for peers is proved, and that is a few round trips.** The scenario's machines are up for 8 s at a time, so the proof does not excuse its failure.
The 13 s are a cost of this design, which anchors remove. No document may call them unavoidable.
