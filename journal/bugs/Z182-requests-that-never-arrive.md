# Z182: A link that loses large requests keeps a validator behind

> 2027-01-02, `d85ef45`. **Fixed.**

## How it showed

It was found by attacking [Z179's fix](Z179-a-stalled-link-counts-as-open.md), in the same way: four real validators, of which one had missed 120 payments and was needed for the next.
This time the proxy stalled only what that validator sent. [Z14's fix](Z14-late-among-a-hundred.md) brought the bug, so no release has it. Each figure is of one run.

| Each connection stalled towards the peer | `8fbde3f` | `d85ef45` | With the fix |
|---|---|---|---|
| At its first write of over 120 or 200 bytes, after the handshake | 3.4 s | **Not in 60 s** | 8.8 s |
| After 2,600 bytes | 3.4 s | 18 s | 8.9 s |
| After 3,000 bytes | 3.5 s | 14 s | 9.0 s |

A limit of 1,400 bytes, which is likelier, delayed nothing, since these requests were smaller.

## The cause

The peer's heartbeats still came, so the link counted as open. After 4 s the peer hung up on our silence, and we dialled again at once.
Each new connection brought a small answer before it stalled. So the 10 s never passed, and nothing was relayed.

## The fix

If a connection ends after 3 to 20 s, and the very next dial succeeds, the new one does not count as open for its first 20 s ([`link.rs`](../../crates/net/src/link.rs)).
It is used all the same, and is relayed around after 1.5 s without an answer, as in `8fbde3f`. A first connection, one after a failed dial, and one after a long-lived connection count as open at once.

## What it cost

A busy peer whose connection breaks so soon is relayed to for 20 s, as before Z14's fix. The first stall or two are still waited out. No format changed.

## Tests

`a_link_is_not_up_at_once_after_its_server_has_given_up_on_it`, in [`link.rs`](../../crates/net/tests/link.rs), fails without the fix.

## The independent attack

An independent model ran four real validators, with one's links behind a proxy.

- **Stalls:** at the first write of over 120 or 200 bytes, the payment took 5 to 8 s. It took 7.6 s if the peer's hanging up was hidden too.
- **Links that break every 5 or every 22 s:** over 50 payments each needed that validator. The first took about 2 s, and no other over 1.1 s. Nothing was relayed.
- **A peer that is killed, or paused for 5 s, again and again:** no payment of 59 took over 0.7 s, and the other three relayed nothing.
- **A link that is closed at each longer request** is not mended by this. That is [Z205](Z205-a-link-that-closes-at-long-requests.md), which `8fbde3f` has too.

By reading, a liar that hangs up puts only its own link in doubt, and could always get as many relays by being silent. A large committee that is short of processor time was not run.
