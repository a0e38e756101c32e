# Z5102: A stream that is open as a key changes takes a stale client's transfers, with no 426

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** A client opens `/v1/stream` and a feed, with no `committee=`. A key changes. A new request gets 426. But a transfer on the old stream is paid, and the old feed sends receipts of committee 1. Such a client cannot verify those, so it may take a payment for failed. It showed in 3 of 3 runs.

**Cause, as read.** `check` in `crates/gateway/src/http/committee.rs` runs only as a request arrives. `stream.rs` and `feed.rs` never look again.

**What might mend it.** End each stream and feed that has no `committee=` as the first key changes.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5102_an_open_stream_outlasts_a_new_key.py), which is expected to show it.
