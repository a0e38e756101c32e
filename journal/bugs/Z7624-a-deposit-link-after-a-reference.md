# Z7624: After `pay --reference`, that deposit link is refused for the same amount

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** `lantern pay EXCHANGE 5 --reference R`, and then the deposit link with that reference, failed as `unsure` for ever. The changelog names that link as the way to pay again.

**Cause.** Since [Z5213](Z5213-a-reference-is-paid-twice.md), `--reference` stores an order's key. Only a link with a till was excused from matching such a key, and a deposit link has none.

**The fix.** A deposit link is excused too. It costs nothing: such a link may be paid many times.

**The test** is `a_deposit_link_is_paid_though_…`, in [`copies.rs`](../../crates/client/tests/sdk/copies.rs).
