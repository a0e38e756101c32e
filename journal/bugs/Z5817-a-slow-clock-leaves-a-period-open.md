# Z5817: With a clock that is a few seconds slow, an ended statement changes

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The shop's clock was 6 s slow, which `/health` allows. A statement was taken 0.7 s after its period's end, while the gateway was paused. A deposit joined that period later.

**The cause.** A period was closed only if it had ended by this machine's clock. Any other was given as it stood.

**The fix.** A request waits for a period that ends within the clock's tolerance, and then closes it. With a clock that is known to be wrong, any period that may have ended is refused.
To close it at once was the other way, but payments made before its end would then be dated after it.

**What it cost.** Such a request takes up to 10 s.

**Its test** is `a_period_that_a_slow_clock_has_yet_to_end_never_changes`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
