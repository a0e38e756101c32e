# J1: In a large committee, one reply can exceed a frame

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

By reading. Each vote may list 32 KB of refusals, so from about 187 validators the receipts of one padded batch exceed 8 MiB, and a feed could never get past them.

## The cause

A genesis could have 1,024 validators.

## The fix

`genesis assemble` and `genesis verify` refuse over 120. The build fails if the longest bundle of that many could exceed a frame. The format of a genesis is unchanged.

## What it cost

No network of 121 to 1,024 validators can be founded.

## Tests

`a_committee_whose_receipts_might_not_fit_in_a_frame_is_refused`.

## The independent attack

With the old limit, the test fails. By reading, nodes still load a larger genesis, so an existing network goes on, but `genesis verify` no longer passes it.
