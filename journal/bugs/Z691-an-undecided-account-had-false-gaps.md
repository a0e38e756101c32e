# Z691: An undecided account was told of every lost stretch

> 2027-01-08, `974c155b`. **Fixed.**

A stranger's deadlocked payment leaves every read of its payee undecided, for good. An equal sum that was undecided proved nothing, so [K11](K11-a-false-gap.md) came back for any such shop while it was idle.

Within one numbering, a validator's later answer holds all of its earlier one, decided or not. The gateway already asked for that, but only if it had shown a payment. It now asks if the sum is equal, too.
That costs two small questions to each validator with a loss.

`with_no_restart_an_undecided_sum_that_has_not_moved_is_no_gap`, in [`feed.rs`](../../crates/gateway-rules/tests/gateway/feed.rs), failed without the fix.
