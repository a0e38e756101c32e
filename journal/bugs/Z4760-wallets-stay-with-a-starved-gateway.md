# Z4760: Payments waited many seconds at a starved gateway, beside others that had room

> 2027-01-10, `de08809d`. Rank 2. **Fixed,** as far as one machine shows. In one run there, on shared cores, a payment still took 7 s.

**How it showed.** Twice [at full size](../runs/where-the-time-goes.md), a gateway lost 38 to 50% of its processor, and its region's p99 was 9 to 20 s.

**Cause.** Mostly the lab: its wallets lacked the SDKs' early copy after 0.8 s. In the product, one sibling's backlog counted as everyone's, so copies could be passed back to it. And it went on checking what its wallets had withdrawn.

**Fix.** [All three,](../decisions/a-starved-gateway.md) and the early copy leaves after 0.4 s if the gateway says that it is busy.

**Cost.** A slow gateway's share is voted on twice. So are copies from any minority of siblings that have a backlog.

**Tests.** Those marked Z4760 in `wallet-rules`, `gateway-rules`, the lab and the TypeScript SDK. `scenarios/starved-gateway.toml`, by hand.
