# Z5614: A payout pays rows that were not approved

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester, by trying faults that other systems have had.

**How it showed.** `no` under `approved` was refused. But an empty cell among `yes`, `f` as `psql` writes it, and `not approved` under `status` all counted in the total.

**The cause.** The reader looked for a listed no, and skipped empty cells. That was the fourth misreading of its kind, after [Z3101](Z3101-a-spare-cell-changes-the-amount.md), [Z4021](Z4021-a-paid-row-is-paid-again.md) and Z2282. Each fix had added words to a list of what is harmful.

**The fix** turns the lists round. A cell under a heading about consent or status must be a listed yes, in every row. A column is passed over only if its heading is known to be harmless: `table/src/harmless.rs`.
Any other is named, and the payer must give it to `--ignore-column`. A word that a list lacks now costs an option, and no money. `genesis assemble` reads by the same rules.

A heading is made of a party and a detail, such as `employee` and `id`. To take any that ends in `id` or `name` was simpler, but `transaction id` is filled in once a row is paid, and `approver name` is empty until it is approved.

**The cost.** A script whose files have another column stops until it gives the option. Z3101's page feared that most payouts would. The list has the usual columns of a payroll, in English and a few words of three other languages.

**What is left.** A note or a title can say anything, and only listed words are noticed there. A file that is cut at a line's end pays fewer rows, each rightly.

**The tests** are in `table/src/tests/spare_columns.rs`.
