# Z4022: A payout's file is refused for a person's name, or a weekday in its title

> 2027-01-10, `050c2d30`. Rank 3. **Fixed.** 0.2.0 read each of these.

**Found by** a model, as a tester.

**How it showed.** One cell `WEI` under `name`, `YUAN` under `last_name`, `PENNY` under `first_name` or `Pound` under `surname` refuses the file: "this row is in WEI". So does `debit` under `card_type`.
So do the titles "Exported Sat 9 Jan 2027", "Prepared by Li Wei" and "Acme Ltd, Hartford CT". Nothing is paid, and the message names the word.

**Cause.** The longer list of units that mended [Z3101](Z3101-a-spare-cell-changes-the-amount.md). `PEOPLE`, in `table/src/units.rs`, spares only exact spellings, and only in cells. A heading that says that its column holds names counts for nothing.

**Fix.** In a column of names, only "in cents" and its like give a unit. In a title, `Sat`, `CT` and `Wei` count only after "in" or "amounts", or in brackets. A name after "by" is an author.

**Tests.** The last two in `table/src/tests.rs`.
