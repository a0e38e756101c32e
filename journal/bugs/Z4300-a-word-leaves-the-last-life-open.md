# Z4300: After a true `trust`, a whole copy of the last life can still vote

> 2027-01-10, `66bc7c88`. Rank 1. **Fixed, but for a limit.**

## How it showed

[A third reader](../runs/attacking-lineups.md) got two receipts for one slot in two ways, among A, B, C and the liar L. B is dark, which is why a word is needed. Each word is true as the guide puts it.

- **A change of anchor.** A's machine has a snapshot. A drops its anchor, gets `lantern trust`, and certifies T with C and L. The machine is put back, with its settings. The database never went back, and vouches for that disk. B and L deny any claim, so A votes in its old life, and certifies U with them. This ran on real processes too.
- **A move.** A's machine is suspended. A copy gets `trust --alone`, and votes. B comes back, and has a minute with everyone. The copy certifies T with C and L. The first machine wakes, and certifies U with B and L.

## The cause

Count c lodges the claim with only `n − f − 1` peers. So the last life, the `f` who were dark and the `f` liars are still a quorum. That is safe only if nothing ever runs in that life again, and neither word says so.

And a process stops lodging once it votes. So a peer that was dark never raises that floor.

## The fix

A voter now raises its floor to each claim that a peer has shown it, after the usual grace. That ends the second trace, once the dark peer has been back for about 10 s.

The model of images shows that this is not enough if the dark peer voted for the rival before it heard. So a machine that wakes also [asks its peers first](../decisions/images.md#a-pause-is-a-break).

For the first trace, [a word now counts only once the last life's row is deleted](../decisions/images.md#a-word-deletes-the-last-row).

## What is left: a proof, for a second reader

**The claim.** Say that an operator can have seat A admitted beside a dark B, with no write to anything that A's last life reads. Then no design that keeps P5 is safe if a machine of that life comes back. A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. An image of A's machine is taken. B is cut off. A is admitted on the word, and certifies T with C and L. The image comes back, C is cut off, B returns, and L acts as if nothing had happened.
2. A is paused, or with an anchor is switched off, for as long. B is cut off for as long, and returns just as C goes dark. L is honest, and nobody has seen T.

In 2, P5 has A, B and L certify U. In 1, the image and B read the same bits as in 2, since the new life wrote only to its own machine, C and L. So they certify U there too.

The premise holds in two cases. With no anchor, a snapshot of memory reads nothing off its machine. With one, `trust --alone` counts while the old database is out of reach.
The only other design refuses both words, so that payments stop until B or that database returns. An operator has that design by giving no word. Both words say that no such machine will come back.

[A second reader](../runs/attacking-the-new-rules.md#the-proofs), which is a model, accepted this proof.

## Tests

`an_old_disk_does_not_outlive_a_change_of_anchor_on_a_true_word`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs) and in [`anchor/words.rs`](../../crates/cli/tests/anchor/words.rs), the two after it, and `a_peer_that_was_dark_at_a_move_comes_to_refuse_the_first_machine`.
In [the model](../../crates/model/src/images.rs), `WordLeavesTheRow`, `APeerHasMissedAll` and `APeerVotedBeforeItHeard` show what is left.
