# U59: The lab eases off under overload

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it, as a tester of `619b9194`. [An audit](../replaced-tests.md) of `f9f661e3` had called it weaker.

## The cause

The lab leaves at most 128 polls unanswered at a validator, so one in a backlog has less work than under the older lab. A load that is short of cores begins rows late, and so offers less than it was asked to.
So a gain under overload, over a run from before `f9f661e3`, is not all the product's.

## Why it is open

The older lab was wrong: it flooded its own connection, and sent again what had been confirmed. So we did not go back to it. To split the gain would take the older product under today's lab, which was not run.
No delay is hidden in `confirm_ms`, which runs from when a row was due. `load_lag_ms` shows a load that fell behind. The checker's P5 does run only from when a row was begun.

## Tests

None.
