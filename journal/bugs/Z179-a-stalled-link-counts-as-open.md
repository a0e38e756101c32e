# Z179: A link that loses large packets, or is very slow, keeps a validator behind

> 2027-01-02, `4f2ac97`. **Fixed.**

## How it showed

[Z14's fix](Z14-late-among-a-hundred.md) brought it, so no release has it. We ran four validators and a gateway as real processes, with a proxy on one validator's links to its peers.
That validator missed some payments and was started again, and another was killed. So the next payment had to wait until it had caught up, which it could do through the gateway.

| What the proxy did | Payments missed | `8fbde3f` | `bbf38ff` | With the fix |
|---|---|---|---|---|
| Passed nothing, or nothing in one direction | 120 | 3.3 to 3.5 s | 3.2 to 3.4 s | Not run |
| Passed nothing | 3,000 | 3.2 s | Not run | 3.3 s |
| Stalled each connection at its first write of over 1,400 bytes, as a path with a wrong MTU does | 120 | 3.5 s | **Not in 60 s** | 3.2 s |
| Passed 1 KB of answers a second | 120 | 3.4 s | **Not in 60 s** | 4.9 s |
| 5 KB a second | 3,000 | 3.3 s | 23 s, and **no read in 20 s** | 3.3 s |
| 25 KB a second | 3,000 | 7.2 s | 19 s | 4.9 s |

## The cause

A peer whose link was open was relayed to only after 10 s without any answer. But such a link is nearly always open: a slow one never closes, and a stalled one is dialled again at once.
Some small answer came within every 10 s, and the entries never came in time.

## The fix

A link counts as open only while a whole frame has come in the last 2 s ([`link.rs`](../../crates/net/src/link.rs)). A busy peer still sends a heartbeat every second, and long answers come in pieces of 32 KiB, so this tells a bad path from a busy peer.
A link that reads nothing because our own queue is full still counts as open.

Otherwise the rule is that of `8fbde3f`, which relays after 1.5 s without an answer. As there, a link that keeps bringing small answers promptly is not relayed around, whatever else it loses.
A link that is slow only towards the peer still brings heartbeats, and so is not relayed around ([Z183](Z183-requests-that-trickle.md)). At 200 bytes a second the payment took 21 s, against 7 on `8fbde3f`. With a peer paused and not killed, both took 1.5 s.

## What it cost

A peer that is so short of processor time that its heartbeats are a second late is relayed to again, as before Z14's fix. That is rare. With 24 validators on four cores, no link seemed stalled in 1.3 million looks. On two cores, offered five times what they carried, 173 of 1.4 million did.
Relaying now begins 2 s after a cut or a pause, and not 4. No format changed.

## Tests

`a_link_is_not_up_while_a_frame_only_drips_in`, in [`link.rs`](../../crates/net/tests/link.rs), fails without the fix. The one after it, and `validator/links.rs`, show that a full queue and a busy peer still count as open.

## The independent attack

An independent model stalled links only towards the peer, with real processes. That could still keep a validator behind for over a minute, which is [Z182](Z182-requests-that-never-arrive.md), and is fixed. So could a link that is very slow that way, which is [Z183](Z183-requests-that-trickle.md), and is open.

Peers of `8fbde3f` send heartbeats and pieces just as this build does. Among them, the payment took 2.0 s on good links. With answers at 20 KB/s it took 4.9 s, as on `8fbde3f`, and at 10 KB/s, where one piece takes over 2 s, 7.5 s.
By reading, heartbeats wait for neither the rules nor the disk. The reviewing model did not run a starved committee.
