# Z14: A committee of 100 that was short of processor time made itself busier

> 2027-01-02, `4175a01`. **Fixed.**

## How it showed

`third-size-one-machine` gives 100 validators about a sixth of a core each. Payments and reads came minutes late. No run broke any promise but those of time. These are all the runs of the whole scenario, on 21 cores:

| Build | The machine's other 11 cores | Slowest payment | Slowest read | Catching up, rebuilding | Verdict |
|---|---|---|---|---|---|
| `8fbde3f`, in outside testing | Another machine | 12.6 s | 19.6 s | 45, 175 s | Passed |
| `8fbde3f` | Busy | 29.7 s | 60 s | 169, 275 s | **Failed**, and one fault was not witnessed as planned |
| `f223461` | Busy | 240 s | 320 s | 115, 248 s | **Failed** |
| `ec16a6a` | Idle | 738 never confirmed; p99 60 s | p99 117 s | 139, 189 s | **Failed** |
| `de20c56`, with the first four changes below | Busy | 11.4 s | 48 s | 105, 200 s | **Failed**, for the reads that began in the split |
| All five, with barriers repeated after 4.5 s and not 4 | Partly busy | 9.4 s | 12.6 s | 13, 25 s | Passed |
| `c8acadb`, with all five, Z74's fix and the new limit | Busy, and tests shared the 21 at a low priority | 9.8 s | 16.1 s | 30, 43 s | Passed |

The machine's speed varies, and it was faster in the two runs that passed: the first second's payments took 0.2 and 0.4 s, against 0.4 to 1 s in those that failed. So the table does not show what the fifth change alone gained.

## The cause

We counted each kind of message, its processor time and its wait, in the scenario's first 70 s. Whatever was late was sent again, to validators that were late because they were busy.

1. **A busy peer was taken for unreachable** after 1.5 s. Each request then also went through gateways, with two more signatures, to wait in the same queue. A validator took in 96 relayed messages a second.
2. **Polls were repeated every second,** and a busy peer answered each copy with a whole page. Pages were 1.5 MB a second, most of a validator's input.
3. **Gateways kept sending a batch every 80 ms,** of about 25 transfers. Among 100 validators, a certificate costs more than that many transfers.
4. **A slow read passed on each late barrier** as it came,
5. and all of its barriers again every 1.5 s. Reads took a fifth of the time that was counted.

`8fbde3f` did all of this too. Later fixes made it worse: [L3](L3-attackers-take-the-processor.md)'s gave peers a smaller share, so they were late sooner. With five such changes switched off together, a short run was about as slow as `8fbde3f`. All five are kept.

## The fix

1. The process tells the rules which links are open (`Input::Linked`). A peer with an open link is out of reach only after 10 s. A link that has brought no whole frame for 2 s, not even a heartbeat, does not count as open ([Z179](Z179-a-stalled-link-counts-as-open.md)). Nor does one that keeps breaking ([Z182](Z182-requests-that-never-arrive.md)).
2. On an open link, a poll gets twice as long as the last one took, from 1 to 6 s.
3. While validators have queues, batches that are not full leave further apart, up to 5 ms for each validator.
4. A slow read passes on barriers no more often than a quarter of its age.
5. It repeats them all only after 4 s, or at once to a link that has been reopened.

The examiner's report of P10 in the same runs was [its own fault](../replaced-tests.md). The scenario now also fails if rebuilding takes over 180 s, which [R1](R1-starved-laggard.md) aims at.

## What it cost

After a link is cut, relaying begins after about 2 s and not 1.5, and a paused peer is counted as within reach for as long. A link that carries only heartbeats costs 10 s.
A payment may wait up to half a second for its batch while 100 validators have queues. With no faults, the median payment among 100 took [a quarter longer](../runs/what-the-fixes-cost.md) than in `8fbde3f`. Committees of up to six are as before. A validator that drops a read's barriers and keeps its link gets them again after 4.5 s, not 1.5. No format changed.

A machine can still be too small for its load. With less processor than this, reads are the first to miss their 30 s.

## Tests

Three in [`busy_committee.rs`](../../crates/gateway-rules/tests/gateway/busy_committee.rs), for changes 3 to 5, and two in [`starved.rs`](../../crates/sim/tests/starved.rs), for 1 and 2. Each failed with its change switched off.
Two more show that idle validators' batches are not delayed, and that a link which carries nothing is still relayed around. The scenario is too large for CI.

## The independent attack

An independent model found that a liar and a sender could make a gateway ease off on an idle network. That is [Z74](Z74-late-receipts-slow-a-gateway.md), and is fixed.

The simulator does not send `Input::Linked`. With six lines added so that it did, 1,600 seeds had no violation, with links that follow its cuts or that always seem open. With links that always seem open, 15 of the scripted traps fail. All 15 pass if the 10 s are set to 1.5, so that wait is the whole cause.
With real processes, links that were cut, both ways or one, delayed a payment no more than on `8fbde3f`. But a link that loses only large packets, or is very slow, did stay open, and kept a validator behind for the whole minute that we waited. That is [Z179](Z179-a-stalled-link-counts-as-open.md), and is fixed.
By reading, liars and validators with hung disks gain nothing from an open link, since both could already answer polls. `validator/links.rs` shows that a real process sends that input.
