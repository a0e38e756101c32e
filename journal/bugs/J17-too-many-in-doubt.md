# J17: The lab cannot check ledgers when thousands of transfers are in doubt

> 2027-01-02, `c8c5713`. **Fixed.**

## How it showed

[A run with `--abuse direct`](../incidents/thirty-three-attackers.md#the-run-again) left 26,000 equivocations in doubt, and validators finished seven of them unseen. The checker failed the run with
"too many are in doubt to check which", so the ledgers were never held to the record.

## The cause

A large run compares fingerprints of 2,048 cells. The checker tried every combination in a cell, up to 8,192, which is thirteen doubts. Here about a third of the cells had more.
It did not use the fact that nearly all doubts end the same way.

## The fix

Before its search, `checker/src/doubts.rs` looks in each cell for at most four doubts that explain it, as two pairs. That only proposes an outcome. The judge still compares the whole ledger with it, so a
wrong guess cannot make a run pass. If a crowded cell has more than four, the run may still fail with the same words, and never passes unchecked.

## What it cost

Nothing for the product. The run that showed it needs 54 machines, and was not repeated.

## Tests

`a_few_that_settled_among_many_thousands_in_doubt_are_found`, in `checker/tests/promises/shards.rs`, has that run's numbers, and then 500 in place of seven. It failed without the fix.
It also alters a settled transfer in two ways, and the checker must object.

## The independent attack

By reading only, and it held. A guess picks only among options that the record allows, and is dropped unless every cell adds up. The judge then settles the choice on the expected ledger, and compares all of it, as before.
So the checker passes no ledger that a search without limits would fail.
