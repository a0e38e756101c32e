# T9: The till refuses a decimal comma

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Enter `4,50` at the till
- **Expected.** 4.50, as in the wallet
- **Got.** Refused. Many keypads have only a comma
- **Cause.** `till.ts:25` does not use `amountField`

Nobody has tried to fix it yet. The project has no test of it yet.
