# Who goes first on a busy validator

> 2027-01-01, `ec085a0`. **Partly holds.** Fair queueing by measured time still decides who goes first. The bounds on memory were replaced by
> [budgets](budgets.md), and a listed gateway's batch is no longer refused for having waited.

## The problem
Anyone may talk to a validator, and a request costs from a microsecond to about 40 ms (8,192 signatures at 5 µs). One client
must not hold up the rest, and a gateway that no operator has listed must still get the whole of an idle validator.

## Options
These were weighed by arithmetic, not built.

1. **Rate limits.** Any limit is too low for an idle validator or too high for a busy one.
2. **Known keys strictly first.** A third of the known keys may be liars, who could then starve every unlisted gateway.
3. **Round robin over connections.** Fair in requests, not in time, and won by whoever opens the most connections.
4. **Fair queueing by measured time, over a tree**: class, then key or address, then connection.

We took the fourth. It needs no table of prices, so a new kind of request is charged rightly from the start.

The first sketch queued fairly only before verification. But a request can be free to verify and dear to answer. A
connection may have a thousand small ones waiting, so 256 strangers could put 256,000 ahead of a vote. The same queue
now stands before the verifiers, the rules and the disk lookups.

## Bounds
- A message holds a share of its connection's 4 MiB until the rules have taken it. Then the connection is not read.
- Strangers share 128 MiB, taken only once a frame has wholly arrived. Taken on its length, a few connections that never
  finish a frame would hold it all.
- An invalid message leaves its connection unread for a hundred times what it cost. Reconnecting dodges that pause, so the
  address is charged the same fine in the queue.
- A batch that has waited a second is refused unread. If it is certified without us, following it costs no sender signatures.

## What it does not do
Work is not interrupted, so a vote can wait for one largest batch on each thread. An attacker with many addresses can take most
of the strangers' part, which is why gateways can be listed. Handshakes are bounded in number, but not charged.
