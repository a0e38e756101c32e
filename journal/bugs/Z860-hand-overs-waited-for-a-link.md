# Z860: Hand-overs piled up on links that were down

> 2027-01-08, `6c8d94d7`. **Fixed.**

## How it showed

In `partition`, no validator that we watched finished a transfer for 14 s after the cut had healed. Reads waited as long, and so did the next payments of crashed senders.

## The cause

[Z740's fix](Z740-buried-by-hand-overs.md) hands less to a slow collector, but not to one with no link, since a relay may carry it all. The same frames were also queued for the link.
In the six seconds after the cut, one validator read 20 MB from its peers, against 2 in calm. In a backlog it reads each peer slowly, and their polls and votes waited behind that.

## The fix

Only a hand-over of up to 16 transfers is queued on a link that is not up. Relays get what they did.

## What it cost

A link that broke when it was 3 to 20 s old counts as down for 20 s more. Meanwhile that collector gets only 16 transfers a period from this holder.

By itself, in one run each with the same lab, it took the slowest payment from 17.1 to 13.5 s, and a read's p99 from 26.5 to 11.4 s. [J19](J19-slow-drains.md#the-latest-runs) has every run.

## Tests

`long_hand_overs_do_not_wait_for_a_link_that_is_down` in `crates/node/src/drive/tests.rs`.
