# Z5605: The list of a proof of reserves is read a hundredfold

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester that tried other projects' kinds of fault.

**How it showed.** `reserves verify --list` wrote cents under `balance`, and `genesis assemble` took them for whole units. Both guides called their file `balances.csv`.

**The cause.** The heading did not name the unit. Every other table that we write has whole units.

**The fix.** The columns are `balance_minor_units` and `spendable_minor_units`, which our readers refuse. To write whole units under the old headings would have misled each program that reads cents there.

**What it cost.** A program that finds those columns by name fails until it is changed.

**Its test** is the one with this id in [`stakes.rs`](../../crates/cli/tests/stakes.rs).
