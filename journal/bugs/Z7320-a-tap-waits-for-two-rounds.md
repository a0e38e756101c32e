# Z7320: A tap waits for both rounds of a read

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model that timed 0.3.0 at full size.

**How it showed.** From a wallet's `pay` of an order until its merchant had verified it, p99 was 1.1 to 2.9 s, and 3.4 to 4.1 s under attack. The promise is a second.

**The cause.** An order must learn from a quorum that its slot is free. It did so by a read of the balance, whose second round is only for credits.

**The fix.** [A quiet read](../decisions/quiet-reads.md), in both SDKs, which has the figures.

**Tests.** `an_orders_one_read_is_a_quiet_one_while_the_last_read_covers_it`, `alone.test.ts`, and `traps/quiet_reads.rs`.

**What it cost.** A route, a request and wire 7. A wallet whose quiet read gets no proof has lost a round trip, as when another device has paid since. It then makes whole reads for 16 payments.
