# Z3107: With few connections allowed, requests hang for 15 s and fail

> 2027-01-09, `806db036`. Rank 3. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** With `CONNECTION LIMIT 6` and eight callers, some reads waited 15 s and got 503. After a restart, `/health` had not passed in 30 s.

**The cause.** A caller whose new connection is refused goes on trying for one, though the pool's own have come back.

**The fix.** After a second, it takes an idle one as soon as there is any. The guide gives the number that an instance wants.
To refuse the start under a role's limit was rejected: behind a pooler that limit may rightly be lower, and two instances share it.

**The writer** has a pool of its own, of one. If that could not connect again while readers held all that the server grants, every write failed. After a second it now borrows an idle connection of theirs, and closes it afterwards, which makes room for its own.
With real processes, three invoices in turn took 15 s and failed, and then had no answer in 25 s. They now take 1.01, 0.02 and 0.01 s.

**Test.** `it_makes_do_with_the_connections_that_the_server_grants` and `a_writer_that_cannot_connect_borrows_from_the_readers`, in [`database.rs`](../../crates/merchant/tests/service/database.rs).
