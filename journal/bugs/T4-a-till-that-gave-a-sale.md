# T4: A till that gave a sale up refuses its receipt for ever, though the shop has the money

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** The customer pays at a till. The cashier taps **Give up this sale**, and charges again. Scan the receipt
- **Expected.** A confirmation first, or a way back
- **Got.** "This payment is for another sale… Hand nothing over", for ever. The shop has the money
- **Cause.** The till keeps one sale. An online till does not notice that it was paid

Nobody has tried to fix it yet. The project has no test of it yet.
