# Z5101: A validator with a damaged blob stays `loading` if its folder lacks a roster that changed a key

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

**How it shows.** Among seven, one validator is down while a roster gives a peer a new key. One bit of its state is wrong. The six others make later checkpoints. After 70 s it still says `loading`, and its log gives no reason. It showed in 3 of 3 runs in which peers had dropped that blob. With no new key it votes within a second. `lantern roster fetch` and a restart mend it.

It also showed among four, in 1 of 1, in a validator that had seen the roster. Its blobs and its last log were damaged, and its folder had no `rosters.json`.

**Cause, as read.** `fetch_lost_blobs` in `crates/node/src/restore.rs` learns rosters only from the folder and its own log. `greet` in `refetch.rs` then cannot verify a checkpoint of the new committee, and takes it for none. So it asks for ever for a blob that nobody keeps.

**What might mend it.** Have `greet` fetch and verify the rosters first, and have the dialers follow them.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5101_damaged_blob_after_a_new_key.py), which is expected to show it.
