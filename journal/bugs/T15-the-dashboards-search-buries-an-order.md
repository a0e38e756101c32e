# T15: The dashboard's search buries an order, and finds no refunds

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Among 1,208 numbered invoices, search for order `7`. Search refunds for an order that has three
- **Expected.** That order first. Those refunds
- **Got.** It is on page 22 of 22, since hidden ids match too. No refund is found

Nobody has tried to fix it yet. The project has no test of it yet.
