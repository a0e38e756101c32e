# O6: `genesis verify` takes three things that `assemble` refuses

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** It says "Verified" for two operators with one name, two with one endpoint, and a balance that no key can spend, even with `--balances`.
The previous release's `assemble` makes all three.

**Promise.** N24 (`verify` refuses what `assemble` would not make), D34.

**Cause.** crates/cli/src/genesis/verify.rs:69 never calls `shares_with`. Line 85 uses `Balances::read`, and not `read_spendable`.

**Repeated** 4 of 4.

Control: a sound folder passes, and one with no reserve is refused.

**The tester's idea for a fix.** Make both checks in `verify`, at least for a new network's epoch.

Nobody has tried to fix it yet. The project has no test of it yet.
