# Z1420: `cancel` did not stop a command that was still retrying

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** `pay` hung on a bad link, and its owner ran `cancel`. The link healed, and the first command paid.

**Cause.** Retries ran to the timeout, and never looked at the outbox again.

**Fix.** A send looks every 100 ms whether one of its rows is cancelled, and stops if so.

**Cost.** One read of the outbox for each 100 ms of a send. A retry can still leave within that time, which the 2 s that `cancel` waits cover.

**Test.** `a_call_that_is_still_retrying_stops_once_its_payment_is_cancelled`, in `crates/client/tests/sdk/cancelling.rs`.
