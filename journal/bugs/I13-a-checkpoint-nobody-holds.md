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

## The independent attack

The fix missed a liar that does hold its checkpoint's state, and sends each blob just before the timeout. A state of 40 million accounts has 1,221 chunks, so that could last 3 hours for an indexer, and 6 for the command. Meanwhile the
indexer would learn no holes, ask no peer, and, if it was new, answer "not yet".

The indexer now drops a state that only liars may hold as soon as more than `f` validators show another. The command tries such a checkpoint first, so it may audit the last but one while a new one spreads.
`a_state_that_a_liar_sends_slowly_gives_way_to_one_that_is_surely_held` and a new assertion in `one_liar_cannot_make_an_audit_fail` each failed before. If no checkpoint that is surely held can be fetched, the command can still be kept waiting. `a_liar_that_alone_holds_a_state_cannot_draw_its_download_out`, in `cli/src/blobs.rs`, shows that, and is expected to fail.

That older test also timed out now and then, [through a fault of its own](../replaced-tests.md#the-audits-test-pays-again-after-an-empty-checkpoint).

A second reviewing model read the two changes that the first attack led to, in the indexer and in `lantern audit`, and ran their tests again. Nothing was found.

## The rest

Once no more than `f` sources are left, they must send a blob a second, and may fall 128 s behind that. So a state of 40 million accounts can keep the command waiting for 23 minutes, and not for 6 hours. It then tries the next checkpoint, or says to try again.
That costs an auditor with under 10 Mbit/s a checkpoint that so few hold. The expected failure is now a plain test, and `more_than_f_holders_may_take_their_time` shows that others are not hurried.
