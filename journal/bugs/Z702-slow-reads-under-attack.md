# Z702: Under attack at full size, reads take over 20 s

> 2027-01-08, `91427587`. **Partly fixed.**

## How it showed

In [runs 6 and 7](../runs/a-machine-for-each-validator.md#every-run), 33 of 100 validators attacked. With 6,000 hostile senders a second, reads had a p99 of 19.9 s, and the slowest took 28.7. At 300,000 transfers a second with none, those were 24.9 and 28.6 s.
The checker found every answer fresh, and payments had a p99 of 0.7 and 1.7 s. `8cf3c353` had [8.5 s](../runs/figures-on-fifty-machines.md#with-hostile-senders-on-older-code) with hostile senders, in a run half as long on other machines.

## The cause

Every quorum needed one honest validator that shared its machine with an attacker. Collectors took its late votes for a debt of their own, and shrank their windows to as little as 62 transfers.
Holders took the slow rounds for lost ones, and filled what room was left with copies. A read of a busy merchant waits for the slowest of many such transfers.

The simulator shows this among 100. For runs 6 and 7 it is inferred, since they kept no record of rounds, nor that validator's counters.

## The fix

[A majority sizes the window, and holders wait for a try that is under way](../decisions/slow-rounds.md). That page has the figures.

Two things are left. A read still waits for the slow validator's vote, and then for its barrier. And a validator learns that rounds are slow only at its own turn, which among 100 comes every 5 s.

## What it cost

While rounds are slow, a liar that feigns tries can put each real one off by twice a round's time, up to 5 s, and have collectors pass over the first. A validator also remembers which accounts are in collectors' batches.

## Tests

[`slow_rounds.rs`](../../crates/sim/tests/traps/slow_rounds.rs), in which `the_first_slow_round_is_not_taken_for_a_lost_one_either` is expected to fail.
At full size it showed in `scripts/many-machines` with `--set-up hostile`, and with `--set-up peak-attacked --rate 300000`.

**What is left.** While `f` validators attack and an honest one is short of processor time, reads and abandoned transfers take seconds. For the first few, finishing also repeats its work.

**What a user can do.** Hand goods over on a receipt, and not on a balance. Give the slow validator more cores.
