# Z5102: A stream that is open as a key changes takes a stale client's transfers, with no 426

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** A client opens `/v1/stream` and a feed, with no `committee=`. A key changes. A new request gets 426. But a transfer on the old stream is paid, and the old feed sends receipts of committee 1. Such a client cannot verify those, so it may take a payment for failed. It showed in 3 of 3 runs.

**Cause, as read.** `check` in `crates/gateway/src/http/committee.rs` runs only as a request arrives. `stream.rs` and `feed.rs` never look again.

**The fix.** A stream or a feed with no `committee=` ends at the first change of keys, and its client gets 426 when it comes again. Its twin was a plain request that was under way at the change. That now gets 426 in place of a proof.

**What it cost.** A client that follows rosters names no committee while it knows only the first, so it too reconnects once.

**The test** is the last in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs). The plain request has none, since it takes a race.
