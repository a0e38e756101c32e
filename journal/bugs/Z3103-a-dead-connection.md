# Z3103: After a change of network, a payment waits on a dead connection

> 2027-01-10, `806db036`. Rank 2. **Fixed.**

**Found by** a model, which played an exchange's engineer.

**How it showed.** Every open connection went silent, while new ones worked. A TypeScript payment failed after 20 s, and a merchant's withdrawal took 31 s.

**Cause.** A kept connection was trusted for a whole attempt. More gateways did not help, since all their connections die together.

**Fix.** After 1.5 s of silence, a client takes the gateway's pulse on another connection. If that says "no backlog", it sends the request again, and keeps the first open. The wait then doubles. Rust drops all its kept connections once a copy wins. TypeScript's feed now gives up after 12 s of silence, as Rust's does, and not after 35.

| Option | Why not |
|---|---|
| `TCP_USER_TIMEOUT` of 2 s | A browser has no such setting, a proxy that acknowledges defeats it, and it ends good connections on slow links |
| Ask again after any silence | In a backlog every wallet would send copies, each with a new handshake |
| Keep no connections | Each payment would pay two more round trips |

The tester's script, on real processes on a shared machine, then took 1.8 s for the withdrawal and 2.0 s for the payment, in one run.

**Cost.** A request that waits costs one pulse at 1.5 s, 4.5 s, 10.5 s and so on. One client's requests share it.

**What is left.** A gateway with a backlog is not asked again, and nor is an indexer, which has no pulse. `fetch` chooses its own connection, so TypeScript can meet a second dead one, and over HTTP/2 it depends on the browser to notice. No browser was tried.

**Tests.** `client/tests/sdk/connections.rs` and `sdk/typescript/test/connections.test.ts`. The first of each failed with the wait set to 150 s.
