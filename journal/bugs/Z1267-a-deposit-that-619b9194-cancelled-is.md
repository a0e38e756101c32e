# Z1267: A deposit that 619b9194 cancelled is called paid, once the same sum is deposited again

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

- **Steps.** 619b9194 cancels a payment with a reference and `again: true`. After the upgrade, another like it is paid.
- **Got.** `history()` gives the cancelled one `order: "paid"`, and a repeat of `cancel` says `confirmed`. By reading, the page calls it "Paid by another payment… Do not pay again", since it pays links with no amount so.
- **Cause.** Old claims do not store `again`, and `#instead` takes that for an order.
- **Control.** With a new store it stays `cancelled`.
- **619b9194.** No.

Nobody has tried to fix it yet. The project has no test of it yet.
