# X5: A lying backup wastes an honest proposer's turn

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

An honest proposer's clock was 1.5 s behind. The liar was its first backup, and had the other signers sign a cut of its own first: `an honest proposer's turn was lost, after [1, 2, 2] signatures`.

## The cause

There were two.

1. Within a turn the better cut has the earlier time, but each signer's signatures were kept by the later time. So its signature for the proposer was dropped.
2. To sign the backup's state moved the undo horizon. The signers could then not undo what they had been shown just before, and the proposer lacked that. With only the first mended, the turn was still lost.

## The fix

Signatures are kept in the order of their cuts. And a signer signs the state at a backup's cut only once the turn is a margin old, which is 3 s by default.
That is more than clocks may differ, so the proposer's cut has come by then, and has replaced it.

## What it cost

When the proposer is silent, a state that is quick to compute is signed up to 2 s later.

## Tests

`a_backup_that_speaks_first_leaves_the_signers_free_to_undo` and `a_signature_for_a_backup_does_not_shut_out_one_for_the_proposer`, in
[`cuts.rs`](../../crates/sim/tests/traps/cuts.rs). Each fails without its half of the fix.

## The independent attack

It held with the default times. We ran the first test with the proposer's clock 1.5, 2, 2.9 and 3.5 s behind, and with links of up to 2, 450 and 900 ms from the backup's cut on. The turn was kept in all twelve.
Without the wait it was lost at 1.5 and 2 s.

By reading, the wait is enough only while the margin exceeds the real difference between clocks and a message's delay. The margin is the lesser of `delay_ms` and a third of a turn. So on a network with turns of under 6 s,
a proposer whose clock is nearly 2 s behind can still lose its turn to a lying backup.
