# Cheaper gateways, and cheaper batches

> 2027-01-02, `40fa0a5`. **Holds.**

**The problem.** With 10 validators, 3 of them dark, at 100,000 a second, a transfer cost 7 × 7.5 µs in validators and 16 to 18 in gateways. A consensus system did
the same job for four fifths of that. And on two cores the freeze's backlog hardly drained.

The machine was shared with builds, at a load of 40 to 80. The same binary's cost moved by a tenth between runs, so small differences below mean little.
[The guide](../runs/runs-on-one-machine.md#what-a-transfer-costs-in-all) has the final comparison.

## What the profile said

We expected hashing, copying and TLS. But the largest part was senders' signatures, checked about fifty at a time, at twice the cost of a full group. The intake
checked whatever had arrived as soon as a thread was free, and the transfers then waited for their batch anyway. A fifth of the time was the kernel waking threads.

| Change, each on top of the last | Validator, µs | Gateways, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| `0a79fc8` | 7.49 | 16.0 | 30 | 232 |
| With the new flow control | 7.74 | 18.0 | 34 | 174 |
| Signatures checked just in time for the batch (`693ac6a`) | 7.30 | 13.8 | 32 | 197 |
| Batches 40 ms apart, not 17 | 6.05 | 13.5 | 64 | 176 |

So what a gateway can save most is its validators' time. The interval is now 30 ms and half a millisecond for each validator, which is still 80 ms with 100. **The price is
about 30 ms at the median, in a small committee under heavy load.** A lone payment still leaves at once.

Under load the engine's thread now wakes at most every 2 ms, and loads a batch's senders into the cache before it gives their receipts (`57069ce`, `7c870ff`). We could not
separate either gain from the noise.

## The freeze on two cores

In a backlog a batch was an eighth of its gateway's window, or about 300 transfers. That feeds itself: small batches lower the rate, which shrinks the window.

| Batches in a window | Drained, a second | Slowest, s | Validator, µs |
|---|---|---|---|
| 8 | 28,100 | 25.3 | 14.9 |
| 3 | 40,700 | 16.0 | 10.4 |
| 2 | 38,600 | 16.8 | 10.9 |

Three for every gateway failed eight of the gateway's tests, and two failed eleven: with one gateway, a third of the window is too long for a light client to wait behind. But
what matters is how many batches a *validator* has. So siblings now share the eight, with at least three each.

That brought the slowest payment to 14.5 s, but the drain to only 0.77 of the capacity. The profile showed validators spending about a sixth of their time on the lab's own
looks, which poll until a confirmed payment has settled. That took as long as the validator's queue, because a certificate waited behind batches that were sent after its own.
A last certificate now goes ahead of those (`26cec77`). The workload is unchanged.

| Run | Capacity | Drained, a second | Of the capacity | Slowest, s |
|---|---|---|---|---|
| Intake and interval only | 37,400 | 36,900 | 0.99 | **18.5** |
| Siblings share the eight | 52,900 | 40,400 | **0.77** | 14.5 |
| Certificates overtake, before its last rebase | 47,800 | 46,900 | 0.98 | 10.7 |
| `26cec77` | 43,500 | 38,600 | **0.89** | 15.0 |
| `422b853`, which also has the mended test for a backlog | 37,900 | 40,800 | 1.08 | 14.0 |

It passes, without room. The capacity is measured over five seconds, and on that machine it moved by more than the limit allows for.

## With 100 validators

One gateway at 25,000 a second cost 41 µs a transfer before, in a build without link-time optimisation, and 23 to 28 after, in the real one. Over a third of that is the
kernel, and a tenth is encrypting and copying the same bytes for each link. What grows with the committee is mostly bytes, and 64 of each transfer's 146 are its signature.

## Not built

- **Checking votes in groups.** They are about 7% of a gateway with 100 validators. It would hold votes back from the rules, or let the rules see unverified ones.
- **Not checking senders at the gateway.** That would save about 4 µs, but one forger could then spoil every batch, and get the gateway fined by every validator.
- **One check for each batch, with no smaller ones after it.** By arithmetic it saves 0.6 µs, and adds up to 8 ms to every payment.
- **One Merkle proof for a whole bundle.** Paths are 320 of a streamed receipt's 450 bytes, but the checker and both SDKs would need a new format.
