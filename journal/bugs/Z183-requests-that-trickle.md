# Z183: A link that is very slow only towards the peer keeps a validator behind

> 2027-01-02, `d5ddf6d`. **Fixed** by [one scheduler for fetches](../decisions/one-fetch-scheduler.md), in the simulator. This page tells of the time before.

## How it showed

It was found beside [Z182](Z182-requests-that-never-arrive.md), with the same four real validators. The proxy let each handshake through, and then slowed only what the lagging validator sent, to all three peers.
The next payment needed that validator. Each figure is of one run.

| Bytes a second | `8fbde3f` | Now |
|---|---|---|
| 200 | Not run | 29 s |
| 100 | 3.3 s | **Not in 60 s,** and then no read in 60 s |
| 30 | 3.5 s | 8.7 s |

No answer was wrong. At the two lower rates, a link whose handshake was slowed too delayed nothing.

## The cause

Since [Z14's fix](Z14-late-among-a-hundred.md), a peer whose heartbeats come is relayed to only after 10 s without any answer. Here a late answer comes more often than that. To the rules, it looks just like a busy peer.

## The fix

There is none yet. We built one that gave up the 10 s for a peer after two of its fetches had failed. It changed nothing: 28 s at 200 bytes a second, no payment in 60 s at 100, and the test below still failed. We did not find out why.

Z14's fix stays, since that bug was worse: it came to a large committee that was merely short of processor time. A next try could ask the kernel how much of what we sent is still unacknowledged, which should tell a slow path from a busy peer.

Until then, block such a link altogether. A closed link is relayed around within seconds.

## What it cost

Nothing was changed.

## Tests

`a_laggard_turns_to_a_gateway_even_if_its_trickling_links_are_open`, in [`starved.rs`](../../crates/sim/tests/starved.rs), now passes. The one before it passes, with the same links not counted as open.

## The independent attack

There is no fix to attack.
