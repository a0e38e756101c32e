# Thirty-three attackers, and debts that honest peers ran up

> 2027-01-02, `2efc42b`. **Holds.** The attack with hostile senders still breaks P5.

The target allows a p99 of 1,000 ms while 33 validators attack. [The first runs](../runs/half-a-second.md#floods-that-three-liars-could-not-show) at third size gave 3.0 s, and 6.9 s when senders joined in.
This page has what we tried next. Each row is one run at third size, and times are in ms. We did not reach the aim at that size.
[At full size](../runs/the-last-check.md) the validators alone later did less harm, since their machines are larger and the flood is not.

## Validators alone

| Change | p50 | p99 | Kept? |
|---|---|---|---|
| Strangers' sockets are made as narrow as peers' | 467 | 3,768 | No. Reads took 13,500 at the p99 |
| A caller's receive window is narrow until it proves to be a gateway | 479 | 5,440 | Yes. The listener's 4 MB could not be taken back once a connection had it |
| … and each peer may use 8 ms of processor time in advance, and not 20 | 438 | 1,458 | No. An honest collector's largest batch costs about 10 |
| `5cb9da2` | 438 | 2,884 | |

Those runs differ by more than the changes can explain, so one run says little. In the last, the first four seconds were a burst, as every attacker spent its credit at once. From second 6 to 20, each second's p99 was 500 to 700.
In the last ten, votes were slow on their way back to one gateway, and we did not find out why. No promise was broken.

## With hostile senders

Here 1,980 senders a second also withhold, crash or equivocate, straight at validators. With the attackers on the gateways' machines, p99 was 7,274. We thought that they only starved the gateways, and gave them four machines of their own.
**That was worse, and broke P5.** On `5cb9da2`, p50 was 4,784, p99 18,350, and 76 payments took over 30 s. The slowest took 42 s. Validators' machines were 94% busy.

Those payments each waited behind their sender's crashed transfer, and finishing took 52 s at the p99. A validator charges each peer for the processor time that its requests take, and stops reading a peer that is in debt. Finishing is
such a request. So when there is much to finish, honest collectors run into debt, and their polls and reads wait with them. We inferred this from the figures, and then showed it in a model of the debts.

The allowance cannot simply be larger, since 33 attackers would each get it. But more than half of all peers are honest, so what the median peer owes is honest work. That much is now forgiven to everyone (`3958b66`).

| | Before | After |
|---|---|---|
| In the model: the longest wait of an honest peer | 39 to 46 s | 0.8 to 3.8 s |
| In the model: what all attackers get of a core, while finishing is at its limit | | 27%, and 13% in calm |
| Ten validators on one busy machine: finishing, p99 | 16.6 s | 7.5 s |
| The same: reads, p99 | 7.3 s | 4.9 s |

## The run again

We took that for the cause, and **we were wrong, or right only in part.** After [the last check](../runs/the-last-check.md) we repeated the run once, on `2efc42b`. The first run's script and seed had not been kept, so the set-up was
rebuilt from this page, with the loads and their hostile senders on four more machines. The seed was 436, which is that of the last recorded run of this attack.

| Third size, 40 s | p50 | p99 | Slowest | Over 30 s | Finishing, p99 |
|---|---|---|---|---|---|
| `5cb9da2` | 4,784 | 18,350 | 42 s | 76 | 52 s |
| `2efc42b` | 10,093 | 31,195 | 42 s | About 70,000 | 27 s |

Finishing was quicker, and payments were slower. It may be that `3958b66` gave finishing the time that payments had had, but one run of each cannot show that.

Every payment was confirmed, and the 67 honest ledgers agreed with each other. **They could not be checked against the record account by account.** They held seven transfers more than it knew to have settled, and the checker cannot find
seven among 26,000 that equivocators left in doubt.

### Too little capacity

Validators settled 29,000 transfers a second of the 50,000 offered, so the backlog reached 827,000. Once the hostile senders stopped it drained at 36,000 a second for ten seconds, and then at over 60,000. With 33 dark, such machines had carried 100,000.

The median validator used 0.74 of a core, of its 1.5. The rest of a machine went to the attacking validators, to other tenants, and to the kernel and the tunnels that carry these machines' packets. We did not measure those shares.
We profiled the attack with 100 validators on one machine, at 2,000 transfers and 500 hostile senders a second. The costliest function took about 5% of a validator, so we found nothing that one change would remove. **This is not mended.**

### A second line in the queue

Served in order, that backlog would have held nobody for much over 20 s. But payments that were due at second 22 took 30 s at the median, and those due at second 32 took 8.

A gateway queues fairly among clients, and it numbered each address with a secret key of its own. So one address was a different client at each gateway, and had several lines at the home to which they all pass a sender's transfers.
That does no harm while a copy finds its original in the queue. But once the first gateway is full and refuses the original, the copy at the second starts a short line, which gets as much service as the long one.

No run on one machine had shown this, since every loopback connection is a client of its own. We reproduced it with no attacker, with [the steps for many machines](../../crates/lab/README.md#on-many-machines) and four loads in network namespaces, each with an address.
Seven validators, two of them dark, shared two cores behind four gateways. They were offered 58,000 transfers a second for 40 s. `8535b35` gives an address one number everywhere. The builds ran alternately, three times each.

| | `2efc42b` | `8535b35` |
|---|---|---|
| Median wait of those due at second 27, s | 24, 28, 31 | 20, 19, 19 |
| The same at second 36, s | 6, 8, 10 | 21, 21, 22 |
| p50 of all, s | 7.5, 8.3, 9.2 | 14.7, 13.4, 12.6 |
| p99 of all, s | 28.1, 32.0, 38.3 | 28.1, 24.1, 24.6 |
| Slowest, s | 29.3, 43.3, 43.8 | 34.7, 31.8, 30.7 |
| Violations of P5 | 0, 108,326, 417,309 | 4,742, 85, 39 |
| Settled a second | 36,800, 35,800, 34,800 | 33,500, 34,700, 34,900 |

At 50,000 a second the queues did not fill, and one run of each gave a p99 of 13.9 and 14.7 s.

So the change restores the order, at the cost of a longer median wait. It does not keep P5, since no order can make up for a lasting overload. At first we reverted it, since the machine time that was left could not pay for
another check at full size. It [went back in](attacking-the-last-changes.md#a-third-round) when the code had to change anyway.
