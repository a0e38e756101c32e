# A payment feed that survives its sources

Validators have no index by recipient. Each numbers its own feed, and positions in two feeds are unrelated. A
merchant must still miss nothing when a validator dies, lags or hides payments, or when it changes gateway.

## How many validators to read

Reading one lets that one hide a payment. Reading `f + 1` is certain, but each poll makes the validator scan its
log at about 0.7 µs a transfer. By arithmetic, at 150,000 a second with 12 gateways reading 34 of 100, that is 0.4
of a core at every validator, and each gateway would check each certificate 34 times.

We considered checking the sum of the payments against a quorum read of `credited`. It costs nothing per payment,
but a read is only bounded between two moments, so a busy account never gives an exact figure to compare.

The default is four sources: the nearest, and three drawn at random, since liars can choose to be near. That is
`f + 1` up to ten validators. At 100 with 33 colluding, the three are all liars about once in 30 draws.
`feed_sources` buys certainty for whoever wants it, and `docs/gateway.md` states the limit.

## Changing sources

The first idea was to rewind the new source by some seconds. That silently loses payments whenever the old source
lags by more. Comparing the counts that validators have settled is no better: equal counts are not equal sets.

What is needed is "the old source holds all that the new one had at this position". A quorum read gives exactly
that, with no clock. So a handover notes the new sources' positions, runs a read, and reads each old source that
answers it to its end. Only then does the cursor name the new ones. If every old source is gone, the new ones start
from the oldest that they keep, and payments repeat.

Two mistakes were caught in reading the first draft. An answer to one handover's read could count for the next, so
reads now carry the handover's start. And a feed that began at `oldest` hid the fact that history had been pruned.

## What is left

A payment that is certified only through a later transfer's running hash has no receipt of its own, and is not
listed. A page is verified before its repeats are dropped, so a gateway checks each certificate once for each source.
