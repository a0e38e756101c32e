# Z638: A newcomer with a restored disk and row counted its predecessors again

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

Its anchor vouched for a store from before its first start. It then joined on the old committee's reports, which need not hold what it had voted for since.

## The fix

A tenure in its name that its log never signed turns the handover into a recovery.

## Tests

`a_restored_row_lets_no_newcomer_count_its_predecessors_again`.
