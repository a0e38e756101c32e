# Z3105: A shop's wrong clock expires invoices, or stops sales, and nothing says so

> 2027-01-09, `806db036`. Rank 2. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** A clock that was two hours ahead for 6 s expired an invoice that was 10 s old, of 15 minutes. With the clock 20 minutes behind, every link was born expired, and `/health` said `ok`.

**The cause.** The shop's clock set deadlines and enforced them, while wallets and batches go by other clocks. Nothing compared them.

**The fix.** [`clock.rs`](../../crates/merchant/src/clock.rs) takes the validators' clocks from gateways' status, every 10 s, and carries that forward on the steady clock. So a step shows at once.
A deadline has passed only when both clocks say so. While they differ by over 10 s nothing expires, `/health` says why, and `MerchantClockWrong` fires. An invoice that would lose over half of its time is refused.

| Option | Verdict |
|---|---|
| Date everything by the network's time, and go on selling | That time is a gateway's word. One lie would date an invoice in the year 3000, for good |
| Have validators sign the time in a read | It changes what they sign, and gains only against a wrong clock *and* a lying gateway at once |
| A tolerance alone | A clock that is 9 s ahead would still expire an invoice 9 s early |
| Refuse every invoice while the clock is wrong | A shop that is 15 s behind sells well today |

**Cost.** One status from each gateway in 10 s. An invoice expires up to a second later, since a reading is that old. Nothing expires while no gateway gives its status.
A cancellation, and the time at which a payment is recorded, still bear the shop's own time.

**Tests.** The last three in [`clocks.rs`](../../crates/merchant/tests/service/clocks.rs).
