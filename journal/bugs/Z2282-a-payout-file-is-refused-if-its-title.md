# Z2282: A payout file is refused if its title seems to name other money, as "Balances in March" does

> 2027-01-09, `ca34c403`. Rank 3. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** It was seen once. Nothing is paid, and the message says to delete the line.

**The cause.** The fix of Z2021 brought it: `table/src/title.rs` judges single words.

**The fix.** Titles share [Z3101](Z3101-a-spare-cell-changes-the-amount.md)'s judge of units. An unknown word after "Amounts in" is still taken for a unit, unless it says when or how. After "Balances in", a proper noun is not one either.
A known unit that only begins a name, as in "Sterling Cooper", is passed over. Words are split by Unicode's letters, so "récents" no longer holds "cents".

**What is left.** "Amounts in Berlin" is refused, and the message names the word. "Balances in Zorkmids", with a capital and a unit that no list has, is read.

**The test** is `a_title_is_judged_by_its_units_and_not_by_its_words`, in `table/src/tests.rs`.
