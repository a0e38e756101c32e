# Z7648: An auditor on 0.3.0 counts a stake as reserves

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** An account held 74.50, and had staked 25.50. From a proof by 0.4.0, release 0.3.0 said that two accounts held 100.00, and exited with 3.

**The cause.** The proof listed each stake as one more account, in the same format.

**The fix.** A proof has the stakes' chunks, and does not list them. 0.3.0 checks such chunks, and counts nothing in them. This release reads the proof again to sum the stakes, since only the first reading shows the lanes.
A new number for the format would have stopped that auditor altogether.

**What it cost.** A proof is read twice, so it cannot be a pipe. That was not timed.

**Its test** is `a_proof_of_reserves_shows_the_stakes_of_all_lanes_apart_and_names_its_lists_unit`, in [`stakes.rs`](../../crates/cli/tests/stakes.rs).
