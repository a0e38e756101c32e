# Z581: A push moved a cursor, and left no proof of an old disk

> 2027-01-08, `7813505f`. **Fixed.**

A follower keeps the latest position that each peer signed, and shows it back to expose a disk that has gone back. A polled page moved the cursor and that proof together. A pushed page moved only the cursor.

So a disk could go back to between the last poll and the last push, and no follower could prove it. If that validator went on as the same incarnation, it filled the same indexes with other entries.
Followers could pass over those, and still count its barriers as reached. That would allow a stale read. It takes an old disk with no anchor, and the read itself was not reproduced.

A pushed page's signed position is now kept too.

The test is `a_push_leaves_proof_of_the_position_that_it_brought_us_to`, in [`peer.rs`](../../crates/validator-rules/src/follow/peer.rs).
