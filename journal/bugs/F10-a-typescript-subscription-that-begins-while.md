# F10: A TypeScript subscription that begins while its gateway restarts misses payments, with no gap

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** `subscribe(account)` is called with no cursor while its gateway is down. A payment is certified 2 s later. The gateway comes back, and the feed shows later payments.
It never shows that one, and raises no gap. By reading, Rust and Python begin at the oldest payment, so they would show it.

**Promise.** D39 and D99. `FeedOptions` says that with no cursor "the feed starts now".

**Cause.** `sdk/typescript/src/feed.ts:210-213` tries again with no cursor, so "now" moves to whenever a connection first works.

**Repeats.** 3 of 3 runs. **Control.** If the gateway restarts after the feed has connected, both payments are shown.

**The tester's idea for a fix.** After a failure with no cursor, go on from `oldest`, or set `gap` on the first event.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/f10_subscription_misses_a_payment.py) shows it. CI does not play that.
