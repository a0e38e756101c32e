# The worst adversary that we could write

> 2027-01-02, `d4003bd`. **Holds.** Its figures are of older code. [Performance](../../docs/performance.md) has the present ones.

**The problem.** Our runs with "33 lying" were easier than those with 33 dark, since most of those liars voted well. They were written to
break safety. None flooded its peers, faked a queue, or voted promptly and then fell silent. And no attacker in the lab had any money to speak of.
So a model that had not written the gateway wrote `--faulty K:worst`, and `--abuse hoard`, `funded` and `direct`.

All figures are single runs on 12 cores of a busy machine, which the attackers and the load shared with the network. "The old rules" are the
nodes of `0a79fc8`, with no reserve. The rows that use only some tricks came from switches that we did not keep.

## The worst validator

Ten validators, three of them faulty, at 15,000/s for 12 s, with 1% of senders crashing and 100 reads a second. The old rules:

| The three | p50 | p99 | Batched for each confirmed |
|---|---|---|---|
| Are dark | 16 ms | 64 ms | 1.01 |
| Refuse everything at once | 19 ms | 67 ms | 1.02 |
| Vote at once for 78% of senders, and never for the rest | 18 ms | 120 ms | 1.02 |
| Change between those and silence, fence, flood the gateways, and scan their peers' logs | 193 ms | 389 ms | 1.19 |
| The same, but hand overheard transfers over as overdue in place of scanning | 124 ms | 442 ms | 1.40 |
| All of that, and letters | 9.2 s | half were unconfirmed 30 s after the load | 2.18 |

The freeze: seven validators on three cores at 30,000/s, with three honest ones stopped for 8 s, and impatient wallets. The old rules:

| The two | p99 | Slowest | Batched for each confirmed |
|---|---|---|---|
| Are dark | 18.9 s | 24.5 s | 1.36 |
| Are the worst, without letters | 70 s | 78 s | 1.60 |
| Are the worst | 4% were confirmed a minute after the load | | 3.01 |

We had guessed that clever voting would do the harm, since that is what the gateway's rules were built against. In calm it did almost none.
What hurts is work that is cheap to ask for and dear to do:

- **Overdue transfers were taken on a holder's word.** A liar handed every peer the transfers that it had just seen, and each batched them again for all.
- **Scans of the log** ran on threads of a higher priority than those that verify batches.
- **A gateway verified any answer,** whether or not it had asked.
- **A letter's answer** travelled on the link that its addressee's votes needed.

### After those were bounded, and with the new flow control

In calm, as above, p99 was 233 ms with the worst and 33 ms with the dark. Reads and abandoned transfers took 3 s at p99, against about 1 s. Each liar
used half a core. By then it also asked its peers for votes, and feigned a slow network with late votes.

The freeze, on five cores, for 22 s, with the shipped wallets. The liars flood in every row:

| The two | p99 | Slowest | Batched for each confirmed |
|---|---|---|---|
| Are dark | 8.5 s | 10.4 s | 1.10 |
| Change their way of voting every 1.5 s | 14.2 s | 17.0 s | 1.14 |
| Never answer a batch | 18.6 s | 23.4 s | 1.36 |
| Reject every batch at once | 26.5 s | 29.1 s | 1.73 |
| Reject every batch while certificates come late, as they now do | 20.7 s | 25.0 s | 1.54 |

So our first liars had been helping. Even a vote that refuses everything counts towards the `f + 1` that [vouch](vouching.md) for a batch's signatures.
Under a funded flood, three liars that only voted let ten validators settle 55,000 a second, against 38,000 with three dark. They now reject every batch
while certificates come late, and keep their other tactics for calm, where p99 was then 225 ms. That is a little kinder in the freeze than always rejecting. The figures for the old rules are from before that change.

### Choices

- **A league with no messages.** Its members choose tactics by the wall clock and victims by address. A real league could also share keys, and
  collect certificates in private. Ours does not.
- **Closed loops.** It keeps only a few requests open at each peer. An open loop would fill its own queues, and its votes would not be prompt.
- **It stays off the validators' cores** under `--cores`. Seven processes on three cores would be slower than five even if the liars did nothing.
  Without `--cores` their processor time does count against the network, so the first table somewhat overstates their harm.
- **No seed draws it.** Adding it to the simulator's mixture would have changed what every existing seed does. `lantern-lab sim --worst` ran
  400 seeds with no violation.
- **It is only a validator.** It does not also dial in as a stranger, or pay. Add an `--abuse` for that.

## The three senders

| Attack | Set-up | The old rules | With depth, and the new finishing |
|---|---|---|---|
| `hoard` | 4 validators, 256 MiB budgets, 1,000/s | Validators exited after about 30 s. 472 accounts had left 1.46 million locks at one validator, and 62% of payments were never confirmed. | Its whole million bought 985 accounts, and 14,896 locks at the fullest validator. Disks reached 7 MiB. |
| `hoard` | 10 validators, 15,000/s, 40 s | 926,000 locks at one validator, and 794 MiB of memory. p99 was 238 ms. The default budget was far from spent. | Not run. |
| `funded` | 10 validators, 15,000/s, 15 s | It took 79% of the receipts, and honest p99 was 2.8 s. With the validators on five cores, 3.6 s. | Not run alone. With the new flow control, three dark, and the other seven on four cores, honest p99 was 2.1 s. |
| `direct` | 10 validators, 15,000/s, 20 s, 6,000 senders a second | Honest p99 was only 215 ms. But validators were still settling abandoned transfers 129 s after the load, and 11 were left when the lab stopped waiting. | p99 252 ms, and all had settled 6 s after the load. |

`direct` did not slow honest payments past a second here, though a similar load helped to sink a run with 100 validators.

What we got wrong on the way:

- The hoarder first chose whichever of its two ways left more locks for its money. With no reserve that is stranding, which fills only `f`
  validators. Freezing fills them all for the same signatures, so it now mostly freezes.
- The first funded flood sent lists of 1,000, signed on one thread. It was never refused, and honest p99 stayed under 400 ms. A flood that
  only just fills the network proves nothing: it takes longer lists, signed on every core, to get ahead of it.
- The checker cannot work out which of 40,000 equivocations settled from the final sums. So `direct` asks one honest validator, and the
  checker holds all the others to that.
