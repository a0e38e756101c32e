# I13: One liar stops `lantern audit`, and an indexer's repair

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

A Byzantine validator showed a valid checkpoint whose state nobody held. `lantern audit` failed, and a new indexer never learned its holes. With several such checkpoints, it also beat a first fix.

## The cause

Both tried only the newest checkpoint.

## The fix

The command asks once, and tries every checkpoint of that round, newest first. The indexer keeps each validator's newest, prefers one that more than `f` show, and goes on to the next if a state does not arrive. A state that arrived in part does not spoil the sums of an older one.

## What it cost

Eight more bytes of memory for each sender. Each checkpoint that a liar shows can delay the command by its timeouts.

## Tests

`one_liar_cannot_make_an_audit_fail` on real validators, and `a_checkpoint_that_only_a_liar_shows_stops_neither_the_repair_nor_the_audit`. Both fail without their fixes.
