# Z4300: After a true `trust`, a whole copy of the last life can still vote

> 2027-01-10, `66bc7c88`. Rank 1. **Partly fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md) got two receipts for one slot in two ways, among A, B, C and the liar L. B is dark, which is why a word is needed. Each word is true as the guide puts it.

- **A change of anchor.** A's machine has a snapshot. A drops its anchor, gets `lantern trust`, and certifies T with C and L. The machine is put back, with its settings. The database never went back, and vouches for that disk. B and L deny any claim, so A votes in its old life, and certifies U with them. This ran on real processes too.
- **A move.** A's machine is suspended. A copy gets `trust --alone`, and votes. B comes back, and has a minute with everyone. The copy certifies T with C and L. The first machine wakes, and certifies U with B and L.

## The cause

Count c lodges the claim with only `n − f − 1` peers. So the last life, the `f` who were dark and the `f` liars are still a quorum. That is safe only if nothing ever runs in that life again, and neither word says so.

And a process stops lodging once it votes. So a peer that was dark never raises that floor.

## The fix

A voter now raises its floor to each claim that a peer has shown it, after the usual grace. That ends the second trace, once the dark peer has been back for about 10 s.

The first looks just like an honest restart to A, B and L, so only the word can exclude it. Both words now say that no earlier copy of the store will start. **So the word in that trace is now false, and the trace still runs.** Its tests are still expected to fail.

## Tests

`an_old_disk_does_not_outlive_a_change_of_anchor_on_a_true_word`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs) and in [`anchor/words.rs`](../../crates/cli/tests/anchor/words.rs), and `a_peer_that_was_dark_at_a_move_comes_to_refuse_the_first_machine`.
