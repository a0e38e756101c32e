# Z4400: At full size, an attack or one slow validator makes payments take many seconds

> 2027-01-10, `a536ca7f`. Rank 2. **Partly fixed.**

**How it showed.** With 33 attacking and hostile senders, p99 was 18 s. In an earlier run 2,179 payments took over 30 s, which breaks P5. Hostile transfers were still settling 100 s after the load, so no ledgers could be compared.

**One cause** was [Z4740](Z4740-relayed-answers-hold-up-votes.md): votes waited behind relayed answers. With that fixed, gateways have room. [The late transfers](../decisions/relaying-apart.md#the-transfers-that-kept-settling) came from the liars' queues.

**It is still open.** In [the runs of `ac682283`](../runs/where-the-time-goes.md#the-code-that-ships), on slower machines, the network settled under 100,000 of 150,000 a second under attack. With 33 dark, one validator that lost 62% of its time broke P5.
A quorum needs every honest validator, and the slowest has no room to spare. The runs under attack left no traces, so other causes are not ruled out.

**In [the runs of 0.4.0](../runs/full-size-0.4.0.md),** the network kept up under attack, and every promise held. p99 was 0.9, 1.4 and 7.1 s, and the last was [Z7550](Z7550-syncs-stall-around-checkpoints.md). A validator that lost half of its cores cost 40 ms.

**Its twin,** at a gateway that is short of processor time, is [Z4760](Z4760-wallets-stay-with-a-starved-gateway.md).

**Test.** `scripts/many-machines` with `--set-up hostile`, by hand.
