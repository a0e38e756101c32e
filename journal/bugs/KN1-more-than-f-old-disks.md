# KN1: More than `f` old disks that start at once look like a reboot

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed for restored files. Open for exact images.**

**Found by** a model, as a tester, by reading. Porting a trap of version 1 then showed it in the simulator.

## How it shows

With no anchors, more than `f` validators start at once on old disks, and nobody runs `lantern recover`. Each doubts, hears from every peer, and counts the others that doubt. A payment that only they and `f` liars had signed can then get a rival.

A store that is lost, or has been declared old, reports no locks, so it is one of those seats even if it is whole. Among seven, two old disks and one needless `lantern recover` are enough. Version 1 waited there.

## The cause

Count b, in [`admission.rs`](../../crates/safety/src/lives/admission.rs), is safe while at most `f` seats have lost their memory at once.

## The fix

A store whose files are copies may not use count b. Any restore from a backup makes such files, unless it is of the whole volume. If over `f` are copies, fewer than `r` can ever vote, so none of them is admitted until its operator says `trust --alone`.

**Cost.** To move over `f` stores at once takes that word. One copy in a reboot of all waits a round longer.

## What is left, for a second reader

A volume that goes back as an exact image. Take A, B, C and a liar L, with no anchors.

1. A and B certify T with L, in secret. Their volumes go back, and all reboot. A sender shows U.
2. The same, but nobody signed T, and no volume went back.

Every honest process has the same bytes and gets the same messages in both. In 2 the brief demands a receipt, reboots being no excuse, and `scenarios/power-cuts.toml` checks it. So to wait in 1 is to have every reboot of over `f` unanchored validators wait for operators.
We did not make that the default. A real network must already choose `anchor = "none"` in so many words. It would be one condition, in `has_everyone`.

## Tests

In [`traps/doubts.rs`](../../crates/sim/tests/traps/doubts.rs), `copies_do_not_count_each_other…`, with the planted bug `a-copy-counts-doubters`. `a_peer_that_recovers_on_a_whole_store_is_not_passed_over` is expected to fail.
In the model, `any_number_of_copies` holds, and `copy_counts_doubters` and `limit_two_impaired_of_4` break.
