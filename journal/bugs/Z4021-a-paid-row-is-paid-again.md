# Z4021: A payout reads a row whose status is "Paid 2027-01-03", or that has `is_cents` 1

> 2027-01-10, `050c2d30`. Rank 2. **Fixed.** 0.2.0 reads them too.

**Found by** a model, as a tester. It is what is left of [Z3101](Z3101-a-spare-cell-changes-the-amount.md).

**How it showed.** With an amount of `12`, `payout --dry-run` gave a total of 12.00 beside each of these spare cells.

| Heading | Cell | Yet it refuses |
|---|---|---|
| `is_cents` | `1` | `yes` under `cents` |
| `status` | `Paid 2027-01-03` | `paid` |
| `paid_at` | `2027-01-03` | `yes` under `paid` |
| `note` | `amount is cents, not dollars` | `cents` |

So did the titles "Amounts have 2 implied decimals" and "Payroll March (TRY)".

**Cause.** In `table/src/role.rs`, `YES` lacks `1`, though `NO` has `0`. A state is compared whole, and not by its words. The rest are in no list, as the guide warns.

**Fix.** A status is judged word by word, unless `not` or `be` comes just before. A heading that asks about a unit takes only a no, and a date under `paid_at` counts as a yes. `1` is still no yes under `fee_cents`, where it would refuse one row in a hundred.

**What is left.** Words that no list has. No reader can know what free text means, and to refuse all of it [lost before](Z3101-a-spare-cell-changes-the-amount.md). So the guide's check of the total stays.

**Tests.** The last two in `table/src/tests.rs`.

**Later,** what was left under unknown headings was ended by [Z5614](Z5614-rows-with-no-yes-are-paid.md), which refuses them.
