# Z7561: A clock that goes back can let two drafts become final

> 2027-01-10, `9c1cb0bc`. Rank 2. **Open.**

**Found by** a model, as [a second reader](../runs/reading-the-changes-to-rosters-and-lives.md#closing-no-turn-beyond-the-clocks), in the simulator. It came with [Z5100](Z5100-one-liar-ends-all-rosters.md)'s fix.

**What it takes.** A liar that keeps a bond to itself, a lost or old disk, operators who change drafts, `f` honest clocks that are slow, and a slow one on the machine that replaces that disk.

**What happens.** The new machine reopens a turn in which its former life signed. Two drafts become final, and then no roster opens. By reading, both could open only after a second lost disk, or beside a twin.

**Why the fix stays.** Z5100 ended all rosters too, and took only a liar and one reboot.

**What might mend it.** A validator logs a quorum's word that they have reached the turn before it signs, and its report carries that. A far turn then needs a proof, and no clock. That takes a new message, and was not built.
A margin of an hour for clocks would make this rarer, but would let a liar hold rosters up for an hour after each reboot.

**The test** is `a_slow_new_machine_beside_a_slow_peer_forks_no_roster`, in [`rosters.rs`](../../crates/sim/tests/traps/rosters.rs). It is expected to fail.
