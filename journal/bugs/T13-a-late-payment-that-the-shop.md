# T13: A late payment that the shop keeps never leaves the list for attention

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Keep a late payment and deliver, as `docs/merchants.md` allows
- **Expected.** It can leave the list for attention
- **Got.** Only a refund clears it, which invites a colleague to refund shipped goods. Unmatched payments are alike

Nobody has tried to fix it yet. The project has no test of it yet.
