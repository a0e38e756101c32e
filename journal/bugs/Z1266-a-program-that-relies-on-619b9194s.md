# Z1266: A program that relies on 619b9194's README stops for good after one expired payment

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

- **Got.** The old README says "Once a link has expired, any call cancels its payment", and its program starts with `await wallet.sync()`. That now throws `pending` at every start, and other payments are `blocked`. That holds for a payment which 619b9194 already showed as `cancelling`, too.
- **Cause.** F35's fix. The new README's example still calls `sync()` bare, before it reaches its loop that cancels.
- **619b9194.** No.

Nobody has tried to fix it yet. The project has no test of it yet.
