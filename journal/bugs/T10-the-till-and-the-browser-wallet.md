# T10: The till and the browser wallet have four small faults in their words

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- For a code that its payer cancelled, the till says that another wallet paid at the same moment.
- A paid till sale offers "Pay another", though a till takes one payment for a sale.
- The till says "Paid. Hand the goods over" for a payment from the shop to itself.
- "Went through" notices cannot be dismissed. `/wallet` with no last slash is a bare 404.

Nobody has tried to fix it yet. The project has no test of it yet.
