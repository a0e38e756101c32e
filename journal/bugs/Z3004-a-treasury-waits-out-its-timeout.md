# Z3004: Beside a dark validator, a restarted treasury refuses payouts for over 30 s

> 2027-01-10, `806db036`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** The service was killed as a run left. That settled, validators pruned the receipts, and an indexer had them. With one validator down, the next payout took over 30 s.

**Cause.** A gateway said "ask again in 30 s". A plain request took so long a wait as final, and the stream did not. The treasury asked its indexers only once sending had ended.

**Fix.** Both kinds of request now share the rule. And a treasury that knows a run's slots to be settled looks for their receipts while it sends, so a silent gateway cannot hold it up either.
The outside check had allowed a request 120 s. `D68/unanswered` now allows 30 s, of time with a quorum and a running service.

**Test.** `a_run_does_not_wait_for_receipts_that_only_an_absent_validator_may_keep`, in `client/tests/sdk/client.rs`.
