# Z2016: After a restore, the second run of the same job pays a beaten id again

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

`march` is beaten, and is paid as `march-again`, as the command advises. A restored folder runs both. The first run gets `unsure`, then "already paid".
**The second run pays `march`,** with no flag: Ann gets 50.00 for 25.00. It shows with `pay` and with `payout`. By reading, one run in the other order does too.
`docs/wallets.md` line 95 advises just this: "first repeat the old id, which pays nothing and ends the doubt".

- **Promise:** a restore pays nothing twice; Z1425's page says "Fixed".
- **Cause:** `check_renamed` looks only at unnamed transfers. Repeating `march-again` names its transfer, which says nothing of whether it stood in for `march`.
- **Before:** by Z1425, it pays in the first run. **Control:** the first run.

**Fix.** `check_renamed` counts every transfer from elsewhere, whether or not its id is known. To remember which ids were refused would not stop a job that runs them in the other order, whose history is that of two months' wages.
Two twins are mended with it: a payment with its own reference, once `--paid-before` has named its stand-in, and a list in order that holds the beaten row above its stand-in.

**Cost.** Repeating the old id no longer ends the doubt. So a new id that repeats what another folder once paid needs `--not-paid-before` every time.
A folder still takes two ids that it signed itself for two payments, so retire a beaten id on every device. TypeScript has no ids.

**Test.** Those marked Z2016, in `crates/client/tests/sdk/once.rs`.
