# Z1048: `QuorumAtRisk` counts peers that cannot vote

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Two of four are `recovering`, and payments have stopped. A healthy validator has `lantern_validator_peers` 3, so `QuorumAtRisk` is not even pending. An operator with no gateway hears nothing.

**Promise.** D94 (a validator that cannot vote is never counted as a failure to spare).

**Cause.** deploy/alerts.yml uses `lantern_validator_peers`, which is "Peers that have answered lately" (crates/node/src/metrics.rs).

It needs `prometheus` and `$LANTERN_SRC`. Control: with those two down, it is raised.

**The tester's idea for a fix.** Export the peers that vote, and alert on that.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/z1048_quorum_alert_counts_non_voters.sh) shows it.
