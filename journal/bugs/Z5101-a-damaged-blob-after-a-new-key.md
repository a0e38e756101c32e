# Z5101: A validator with a damaged blob stays `loading` if its folder lacks a roster that changed a key

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** Among seven, one validator is down while a roster gives a peer a new key. One bit of its state is wrong. The six others make later checkpoints. After 70 s it still says `loading`, and its log gives no reason. It showed in 3 of 3 runs in which peers had dropped that blob. With no new key it votes within a second. `lantern roster fetch` and a restart mend it.

It also showed among four, in 1 of 1, in a validator that had seen the roster. Its blobs and its last log were damaged, and its folder had no `rosters.json`.

**Cause, as read.** `fetch_lost_blobs` in `crates/node/src/restore.rs` learns rosters only from the folder and its own log. `greet` in `refetch.rs` then cannot verify a checkpoint of the new committee, and takes it for none. So it asks for ever for a blob that nobody keeps.

**The fix** is [one holder of the chain](../decisions/one-holder-of-the-rosters.md). Each round of `refetch` first fetches the rosters. Its twin was a newcomer whose folder lacked its own roster, which exited. It now asks the others first.

**What it cost.** One more connection to each peer in a round. A key that really has no seat is refused up to 7 s later, if peers are silent.

**The test** is `a_validator_that_slept_through_a_new_key_replaces_its_lost_blobs`, in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
