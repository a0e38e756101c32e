# KN5: An indexer denies a transfer that has just settled

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model that listed what the guides admit.

**How it showed.** Up to 15 s behind a quorum, an indexer said 404, or gave a short page with no flag.

**Cause.** Only a statement waited for what a quorum had settled.

**Fix.** A 404, and any page that should hold the newest transfers, wait for the same. After 3 s they say 503, or `incomplete`. An answer that waits has the followers ask validators at once, at most every 40 ms, where they asked each second.

**Cost.** Those answers take two round trips to validators and a commit longer, and the last page of a list from the oldest is searched twice. A transfer that it holds comes as soon as before. The volume does not wait.

**Test.** `what_has_only_just_settled_is_neither_denied_nor_left_out`, in `indexer/tests/indexer/candour.rs`.
