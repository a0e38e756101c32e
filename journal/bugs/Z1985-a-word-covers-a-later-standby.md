# Z1985: `lantern trust` covered a standby that began after it

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. A validator was truthfully trusted. Before it started, a standby recovered, voted and died. The validator then outranked that, and voted with no recovery. With two such validators, two receipts verified with no liar. `619b9194` shows it too.

## The cause

The word had no date, so only a process that began after the *start* counted as later.

## The fix

The witness holds the time of the word. With no anchor, a rival whose fence is after that forces a recovery. A first try allowed the usual margin of 2Δ, and the trap's standby fitted into that.

At first the word was dated no later than the start, by peers' clocks. So one that was given on a fast clock still covered a standby that began before both. Now the witness also holds the machine's uptime at the word, which no clock's setting moves. The word is dated no later than the peers' time, less its age.

## What it cost

A word that is given within 2Δ of a stray process's fence does not cover it, and must be given again. A word from an older build counts for nothing.

## Tests

`a_word_covers_no_standby_that_begins_after_it`, in `crates/sim/tests/traps/rivals.rs`, with the planted bugs `a-word-covers-a-later-standby` and `a-word-has-no-age`. The model had assumed this rule, and now shows that it is needed.
