# Z1262: A feed whose only gateway is slow to connect misses a payment, with no gap

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

- **Steps.** `subscribe` with no cursor. Its request takes 4 s to arrive. A payment is made 1.5 s after the call.
- **Got.** It is never shown, later ones are, and no event has `gap`.
- **Promise.** D39, D99, as F10.
- **Cause.** `feed.ts`: only a failure sets `isLate`, and a delay does not.
- **Control.** No delay, or two gateways: both payments show.
- **619b9194.** Yes.

Nobody has tried to fix it yet. The project has no test of it yet.
