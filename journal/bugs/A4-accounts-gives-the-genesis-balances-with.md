# A4: `/accounts` gives the genesis balances, with status 200, while a validator recovers

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** A validator showed a payee with 50.00. It comes back with an empty disk. While `/ready` says `recovering`, `/accounts` answers 200 with the genesis ledger.
  The payee is absent, the balances add up to the supply, and nothing in the answer marks it as old.
- **Promise.** R3 (after such a start, no list or balance denies what it showed before), P10, and operating.md ("Until then it neither votes nor answers").
- **Cause.** `crates/node/src/admin.rs:158` refuses only while the ledger loads.
- **Repeats.** 3 of 3.
- **Control.** With its own disk, the list has the payee.
- **The tester's idea for a fix.** Answer 503 while the phase is `Recovering` or `Doubting`.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/a4-accounts-while-recovering.py) shows it.
