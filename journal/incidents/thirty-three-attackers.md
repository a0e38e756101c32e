# Thirty-three attackers, and debts that honest peers ran up

> 2027-01-02, `c9c473b`. **Holds.**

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

**We have not repeated the run with 100 validators,** so we do not know that it now keeps P5 there. The machine time that was left went to [the last check](../runs/the-last-check.md).
