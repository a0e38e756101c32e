# Explaining every slow payment

> 2027-01-02, `c91a351`. **Holds.**

With a third of the committee dark, p99 was 1,262 ms, and no figure that we kept said why. A throwaway patch found the causes. It wrote a line to a file for each event in each
process, and a script joined the files afterwards. An operator could use none of that. [The gateway's guide](../../docs/gateway.md#why-payments-are-slow) describes what replaced it.

## Choices

Only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a validator report? | In a reply of its own, written together with the vote. It adds 61 bytes and no system call, and the gateway drops it before its rules. | A field in the vote would have passed through both sets of rules, where something could come to depend on it. Exporting spans to a collector needs every operator to share one, and to trust each other's clocks. |
| How is the way out told from the way back? | Each direction's excess over the least that it has shown in the last minute. The clocks' offset cancels. | The offset from status polls assumes that both directions take equally long, which is the very thing in question. |
| What is counted? | Payments. | Batches. A batch of 2,000 would weigh the same as a batch of one, and the wait in the queue differs within a batch. |
| How are the slowest found, across machines? | A histogram of whole times, whose buckets keep the sums of their stages for each last voter. It merges exactly. | A histogram for each stage cannot say what the *same* slow payments waited for. Raw traces grow with the run. |

## Checks against known causes

One run each, on one machine that other work shared.

| We arranged | The breakdown said |
|---|---|
| One needed validator, 220 ms away | It cast the last vote for 100% of the slowest tenth, with a round trip of 220.7 ms. The load's mean was 3.8 ms above the traced one. |
| One needed validator frozen for 2 s | It cast the last vote for 97% of the slowest tenth, which spent 970 of 1,025 ms on the way out. A frozen process reads nothing, so it looks like a slow link. |

At 100,000 a second with ten validators, the tracer's own functions were 0.1% of a gateway's profile, and the validator's did not show in its own. With 100 validators, 33 of
them dark, a gateway's whole summary of a 40 s run was 66 KB.

## What we got wrong

- **We began the clock too late.** The first version started at the gateway's pool. On a machine short of cores, the load's mean was then 198 ms above the traced 225. So the lab now reports
  that gap as `untraced_ms`, and the clock starts when the gateway reads a transfer. The gap is still 148 ms on a machine that is overloaded, where the load itself is starved too.
- **That gap then exposed a bug,** by being *negative*: the slowest 1% were traced at 3,042 ms in a run whose slowest payment took 985. A transfer that was passed to a sibling was dated from
  its sender's turn, and a busy sender keeps its turn for seconds. It now carries its own wait too.

## What it cannot see

- The hops to a sibling and back, and the way between the client and the gateway.
- Why a payment waited in the queue. After an outage, most of the slowest payments' time is there, and their last voter is not to blame. The status page then names nobody in its summary.
- A payment that is never confirmed leaves no trace.
