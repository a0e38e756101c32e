# Z1001: A subscription gets status 200 before it has begun, and skips payments with no gap

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** A gateway restarts while it is cut off from the validators. A subscriber with no cursor gets 200 at once. Three payments to it are then confirmed, through that very gateway and its sibling.
  When the links return, the feed shows only later payments. There is no `gap`, and its cursor is beyond the three.
  No event comes before the links return, so a client that waits for the first event is safe. No document says to wait.
- **Promise.** D39 ("a certified payment that a subscriber never saw, with no gap"), R1. protocol.md: "The feed starts now if there is no cursor".
- **Cause.** `crates/gateway-rules/src/feed/mod.rs:116` puts it in `waiting` until a quorum has said where its feed ends, and then starts it from *those* ends, with no loss.
  `crates/gateway/src/engine/driver.rs:296` has admitted it meanwhile.
- **Control.** The same cut with no restart: all four payments are shown.
- **The tester's idea for a fix.** Hold the 200 until the first event, and answer 503 after some seconds. Or start a subscriber that waited with a loss at each source.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1001_feed_opens_before_it_starts.py) shows it.
