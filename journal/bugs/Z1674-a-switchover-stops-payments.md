# Z1674: Beside `f` dark validators, a clean switchover of an anchor stops payments

> 2027-01-09, `1471fa41`. Rank 2. **Open.**

## How it showed

A model found it, as a tester of `1471fa41`. Of four validators one was dark. Another's database was shut down, and its replica promoted. That validator doubted its disk, and nothing was paid. `619b9194` pays.

## The cause

[The fix of Z400](Z400-a-restored-row-and-a-whole-copy.md) brought it. A promoted server cannot show that it lost nothing.

## Why it is open

To believe such a row would bring back Z400, U3 and W30a, which spend money twice, and so are worse. A setting that vouches for synchronous replication was weighed, and not built: a cluster that has fallen back to asynchronous would make it false unnoticed.
`lantern trust` ends the wait.

## Tests

`a_switchover_that_loses_nothing_stops_no_payment_beside_a_dark_validator`, in `traps/rivals.rs`, is expected to fail. It first shows the way out.
