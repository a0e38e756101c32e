# Z205: A link that is closed at each longer request keeps a validator behind

> 2027-01-03, `3287250`. **Fixed** by [one scheduler for fetches](../decisions/one-fetch-scheduler.md), in the simulator. This page tells of the time before.

## How it showed

It was found by attacking [Z182's fix](Z182-requests-that-never-arrive.md), with four real validators, of which one had missed 120 payments and was needed for the next.
A proxy closed each of its connections to all three peers at the first longer write after the handshake. Each figure is of one run.

| The connection is closed | `8fbde3f` | `f595b9b` |
|---|---|---|
| At a write of over 200 bytes | 1.8 s | 7.6 s |
| A second after one | 3.6 s | 9.9 s |
| At a write of over 120 bytes | **Not in 45 s** | **Not in 45 s** |
| A second after one | **Not in 45 s** | **Not in 45 s** |

No answer was wrong.

## The cause

Each new connection answers a short request before it is closed. Any answer shows that a peer is in reach, so the requests that never arrive are not sent through a gateway.

## The fix

Once a peer has answered no fetch on its own link for 10 s, each further fetch is also relayed, whatever else it answers ([`net/mod.rs`](../../crates/validator-rules/src/net/mod.rs)).
Any answer to a fetch on that link ends this, however late it is. So a peer that is only busy is not relayed to, as [Z14](Z14-late-among-a-hundred.md) requires. No other request is relayed sooner than before.

We ran the case again with a new proxy, on a loaded machine. The 120 payments were made one at a time, and the fix was a test build. These figures cannot be compared with those above.

| The connection is closed | `dce7b7c` | With the fix |
|---|---|---|
| At a write of over 120 bytes | **Not in 45 s** | 15.6 s |
| A second after one | **Not in 45 s** | 15.6 s |
| At a write of over 200 bytes, two runs | 35 and 38 s | 33 and 37 s |
| A second after one, two runs and three | 34 and 35 s | 34 to 38 s |

## What is left

A link that carries the shortest fetch, of four entries, and loses the next, of eight, is not relayed around. Each short one is answered, and each long one is waited for. The validator catches up by about four entries a second.
To relay after any one lost fetch should mend that. It was not built, since a busy peer drops some too, and there was no time to run a committee of 100.

Block such a link altogether. A closed link is relayed around within seconds.

## What it cost

After a fetch is lost, as in a peer's crash, the next one to that peer may be relayed needlessly. A liar that answers no fetch gets relayed copies, as it always could by silence. No format changed.

## Tests

In [`starved.rs`](../../crates/sim/tests/starved.rs), `a_laggard_turns_to_a_gateway_even_if_only_its_longer_requests_are_lost` and `it_catches_up_through_that_gateway_and_then_lets_it_go` fail without the fix.
`no_fetch_is_relayed_to_a_peer_that_answers_fetches_late` guards Z14's. `a_laggard_turns_to_a_gateway_even_if_its_shortest_fetches_arrive` shows what is left, and now passes.

## The independent attack

An independent model switched the fix off and on, and found no harm in it. Its two tests fail without it. With real processes and the limit of 120 bytes, the payment took 15.6 s, and was not made in 45 s without it.
The rest was in the simulator, with a gateway that always offered to relay, and one payment a second that had to be fetched. Each figure is of one run.

- **Busy peers.** Among 16 validators, nothing was relayed if fetches took 5 or 9 s. At 15 s there were 9 copies in two minutes. At 40 s there were 83, for 205 fetches, at a steady 17 to 27 each half minute. They ended once the peers were quick.
- **Liars that answer polls and no fetch.** Of 100 validators, 33 did so, and one was cut off from all the rest. In 34 s the liars drew 2.4 kB of relayed copies, where 328 kB a second are allowed. It caught up as it did without the fix. Among 31, silent liars drew eleven times as much as such ones.
- **Lost fetches.** A loss is remembered until that peer answers another fetch, however long that takes. After 16 were lost, one of the next 241 was relayed needlessly.

It also found [Z255](Z255-fetches-that-take-over-ten-seconds.md), which this fix did not cause. It ran no large committee of real processes.
