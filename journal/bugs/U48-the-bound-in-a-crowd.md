# U48: the design's bound on a payment's wait was wrong in a crowd

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it, from the documents of `619b9194`. It said that a backlog is served in order.

## The cause

The scheduler for crowds serves idle accounts first, and the design was not rewritten with it.

## The fix

[The bound](../../docs/design.md#p5s-bound) says that a busy account may wait for the whole backlog. That it can wait without bound in a flood is [Z71](Z71-a-flood-from-many-addresses.md).

## What it cost

Nothing.

## Tests

None, since only a document changed.
