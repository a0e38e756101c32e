# Z1026: `/ready` says 200 while the send log's disk hangs

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Two instances on PostgreSQL. One's syncs hang. For the 60 s that were watched, it answered neither a write nor a read, and its `/ready` was 200 each time. So a load balancer keeps sending it requests.
The other instance did take over signing.

- **Promise:** N104, R1. H16 is a full disk under the database, with another cause.
- **Cause:** `crates/merchant/src/books.rs:287` skips the log whenever a write holds the lock, however long that has been.
- **Script:** `z1026_ready_on_a_hung_disk.py`. **Control:** the syncs fail instead.
- **Fix:** fail `/ready` once one write has held the lock for a few seconds.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1026_ready_on_a_hung_disk.py) shows it. CI does not play that.
