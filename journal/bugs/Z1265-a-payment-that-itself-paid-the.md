# Z1265: A payment that itself paid the invoice is shown as "No longer wanted"

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

- **Steps.** The payment is certified, and the gateway is lost before it answers. The shop can still be asked.
- **Got.** "No longer wanted. The shop says that its invoice has been paid… cancel it before you pay anything else." It becomes "Paid" once the gateway is back. No money is lost.
- **Promise.** R1, mildly.
- **Cause.** `keepAsking` stores the shop's `paid` as a refusal, though this very payment caused it.
- **619b9194.** No. It says "Not confirmed yet".

Nobody has tried to fix it yet. The project has no test of it yet.
