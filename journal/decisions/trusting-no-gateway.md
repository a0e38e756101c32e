# A client that trusts no gateway

> 2027-01-01, `0314bff`. **Partly holds.** Reads still race gateways, but transfers follow [one retry policy](one-retry-policy.md). `--direct` [moved
> out of the SDK](fewer-dependencies.md#the-rest), and [exports are gone](restoring-from-history.md#what-went).

## The problem

A gateway can be dead, slow or lying, and the client cannot tell which. Linera's tracker shows the cost of waiting to find
out: one dead server added about 30 s (linera-io/linera-protocol #4444).

## Racing

| Option | Cost |
|---|---|
| Fail over after a timeout | A timeout short enough for a 1 s promise cancels answers that were about to come. |
| Ask all gateways at once | Every transfer is batched, checked and voted on once for each gateway. |
| Hedge | Ask one. Add the next after any miss, or after 400 ms. Cancel none. Start next time with the winner. |

We chose the hedge, by argument; 400 ms was not tuned. It leaves time for a second try within a second. A run of 4,096
transfers waits four times as long, since a second copy of it is real load.

There is one function, `race`, and every request but the feed goes through it. An attempt returns either something proved
or a *miss*. A forged receipt, a refusal without proof and a broken connection are all misses. So no code path exists that
could turn a gateway's word into "failed".

## A wrong guess

We first reported the last reason that any gateway gave, thinking that reasons were only for people. But the wallet acts on
two of them: after "conflict" it fetches the proof, and after "receipt expired" it makes a read. A liar that always spoke
last could drown out "expired", and the wallet would wait for that receipt for ever, with every later payment behind it.
Reasons now have weights, and an unproved conflict has none. We found this by reading, and added a test.

## Working without a gateway

The client could call the gateway's engine as a library, which needs a second version of each of eight requests. It
instead starts a whole gateway in its own process, on a loopback port. That is six lines, and there is still one path to
test. It costs one local HTTP hop, and the SDK links the gateway's crate.

## The feed

Receipts come in bundles, and a bundle's votes are checked once. `lantern watch` took, verified and printed 100,001 payments
in 2.9 s, with 1.9 s of CPU. That was one run on a loaded machine, with 4 validators and bundles from a payout, which are large.

## Exports

A validator's feed can hold a transfer more than once, and positions mean nothing at another validator. A cursor alone would
repeat transfers after a crash or a failover, and books must not. So the file is its own record: on start, the export reads
back which slots it holds, as ranges for each account. That takes time in proportion to the file, which is the price. It
also lets the export count holes, and fill them from a second validator.
