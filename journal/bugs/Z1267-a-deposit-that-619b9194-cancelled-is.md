# Z1267: A deposit that 619b9194 cancelled is called paid, once the same sum is deposited again

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** `619b9194` cancelled a payment with `again: true`. Once another like it was paid, the first was called paid.

**Cause.** Old claims do not store `again`, and that was taken for an order.

**Fix.** New claims always store it. For an old one the answer is `unsure`, unless this wallet has since paid the same as an order.

**Cost.** An old cancelled order that another device paid is `unsure`, where it was `paid`.

**Test.** The one marked Z1267 in `sdk/typescript/test/old-store.test.ts`.
