# Z4400: Under attack at full size, payments take many seconds

> 2027-01-10, `a536ca7f`. Rank 2. **Open.**

**How it showed.** With 33 attacking and hostile senders, p99 was 18 s. In an earlier run 2,179 payments took over 30 s, which breaks P5. Hostile transfers were still settling 100 s after the load, so no ledgers could be compared.

**The cause** is [Z4740](Z4740-relayed-answers-hold-up-votes.md), as far as one machine shows. Votes waited behind relayed answers. That lengthened the round trip, and so the window admitted less than the load. [The late transfers](../decisions/relaying-apart.md#the-transfers-that-kept-settling) came from the liars' queues.

**Its twin,** at a gateway that is short of processor time, is [Z4760](Z4760-wallets-stay-with-a-starved-gateway.md).

**Test.** `scripts/many-machines` with `--set-up hostile`, by hand.
