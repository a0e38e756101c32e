# Z205: A link that is closed at each longer request keeps a validator behind

> 2027-01-02, `f595b9b`. **Open.**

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

There is none, and none was tried: it was found too late for a safe change. A fetch that keeps failing should be relayed even while its peer answers polls. That must not bring back [Z14](Z14-late-among-a-hundred.md), where a busy peer looks the same.

Until then, block such a link altogether. A closed link is relayed around within seconds.

## What it cost

Nothing was changed.

## Tests

`even_if_only_its_longer_requests_are`, in [`starved.rs`](../../crates/sim/tests/starved.rs), is expected to fail. It loses the longer requests, and has no connections to close. The one before it passes, with all requests lost.

## The independent attack

There is no fix to attack.
