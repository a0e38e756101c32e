# Z1200: a shop that stalled in its answer held `checkShop` past its timeout

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, while it fixed F34.

**How it showed.** A first fix of F34 copied the option with which shops are asked. F10's script then hung, since its feed no longer ended at its signal. `checkShop` and `askInvoice` of `619b9194` hang in the same way.

**Cause.** With `redirect: "error"`, the `fetch` of Node 20.20 no longer aborts a body after a garbage collection.

**Fix.** Every request uses `redirect: "manual"`, and fails on that status.

**Cost.** Nothing.

**Test.** `sdk/typescript/test/aborts.test.ts`.
