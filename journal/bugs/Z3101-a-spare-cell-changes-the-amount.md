# Z3101: A payout that says `cents` in a spare column pays a hundred times too much

> 2027-01-09, `806db036`. Rank 1. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** Under the heading `address,amount,amount_unit`, the row `1250,cents` paid 1,250.00. Rows that were marked `cancelled`, `paid` or `D` for debit were paid too, and so was `0000001250`, in which bank files imply the point.

**The cause.** There were three judges of units. A title had a list of names, a few headings took only the network's asset, and any other cell was checked only for three-letter codes.

**The fix.** `table/src/units.rs` judges titles, spare headings and spare cells by one list. A cell gives its row a unit if it says nothing else, or says "in cents". A note that only mentions money does not.
`role.rs` knows the headings that give a unit, a scale, a direction or a state. An amount that is padded with zeros is refused.

**What lost.** To refuse every unknown column would end the whole kind, in any language. But the guide has always said that other columns are ignored, and nearly every real file has some, so most payouts would stop until they were edited.
It would not be whole either: `note` must be allowed, and can say `cents`.

**What is left.** A unit that no list has, under a heading that no list has, is still ignored. The guide says to compare the total of `--dry-run`.

**The cost.** With three spare columns of seven words, a row takes 6.9 to 7.2 µs of processor time to read, against 2.9 to 3.5. Those are three runs each of 200,000 rows, on a busy machine, with only this crate fully optimised. Rows are read on every core.

**The test** is `a_spare_cell_that_changes_what_an_amount_means_is_refused_under_any_heading`, in `table/src/tests.rs`.

**Later,** what was left under unknown headings was ended by [Z5614](Z5614-rows-with-no-yes-are-paid.md), which refuses them.
