# Z37: A second restore could hide a payment from a subscriber

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

In an attack on [Z34](Z34-a-cursor-skipped-its-backlog.md)'s fix, with four scripted validators. One was restored from an old disk while a subscriber read its backlog, and was later given its newer disk back. One lied, and two lost their feeds.
The subscriber resumed from its cursor, missed a payment, and was told of no gap.

## The cause

Z34 merges two places by taking the lesser incarnation and the lesser index. That can pair the first disk's incarnation with an index that was reached on the second.
On the second disk it is safe, since the validator goes back to where the two part. On the first it passes over records that were never read.

## The fix

When a validator shows a new incarnation, the gateway notes where each subscriber that is behind stands. For one that comes later, that is its cursor.
No place of a former incarnation is written beyond that. If the incarnation changes again, what is still unread in an older one goes back there too.

## What it cost

One position for each subscriber at each validator. A cursor from just after a reboot may bring a few more repeats.

## Tests

`a_second_restore_that_brings_the_newer_disk_back_hides_no_payment`, in `gateway-rules/tests/gateway/feed.rs`, failed before the fix. `a_second_restore_hides_no_payment_from_a_subscriber_that_stays_connected` misses a payment in silence if unread places are not taken back.

## The independent attack

An independent model found no miss in 280 random runs. In each, the only validator that showed payments was given any of its earlier disks, again and again, while six subscribers paused and changed gateways. Half also pruned.
That is weak evidence for this fix: 100 of those runs also passed with either half of it taken out. So they were not kept, and the second test above was written by hand.
