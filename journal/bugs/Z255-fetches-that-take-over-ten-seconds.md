# Z255: A validator stays behind while every fetch takes over ten seconds

> 2027-01-03, `a746bd6`. **Fixed** by [one scheduler for fetches](../decisions/one-fetch-scheduler.md), in the simulator. This page tells of the time before.

## How it showed

It was found in the simulator, by attacking [Z205's fix](Z205-a-link-that-closes-at-long-requests.md), and shows with and without that. Every peer answered polls at once, and fetches only after 15 s, as it might with a very slow disk.
Without that fix, a validator that needed to fetch had settled none of 120 payments after two minutes. With it, it had 18. It caught up once its peers were quick again.

It kept up if fetches took 9 s, and caught up if polls were as late as fetches. No answer was wrong. We did not try real processes.

## The cause

Only the answer to the latest fetch from a peer is taken (`follow/fetcher.rs`). A fetch is given 2 s, and the next leaves at most 8 s later. So each answer comes too late, and is dropped.
It still shows that the link carries fetches, so no gateway is asked. One would not help if the peer's disk is what is slow.

## The fix

There is none yet. With 16 s in place of the 8, the test below passes. That was not kept: it only moves the limit, and leaves a peer that has recovered alone for twice as long.
A real fix would take the entries of an earlier fetch too, and must bound what a liar can make us read that way.

## What it cost

Nothing was changed.

## Tests

`a_laggard_catches_up_though_every_fetch_takes_fifteen_seconds`, in [`starved.rs`](../../crates/sim/tests/starved.rs), now passes. The one before it passes, with fetches that take 9 s.

## The independent attack

There is no fix to attack.
