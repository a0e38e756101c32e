# Z7691: A plain recovery takes 10 s, where that of 0.2.0 took 7

> 2027-01-10, `6b8a55a2`. Rank 3. **Partly fixed.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#four-arguments),** which is a model, took the rest for a fair trade, and refused it as a limit.

**Found by** a model, as a tester.

**The cause.** The grace is 8 s. A voter then waited a second for its locks to settle, and was asked only twice a second.

**The fix.** A report that lists no lock leaves at once, and is asked for just as the grace ends. `waits::a_recovery_takes_little_more_than_its_grace` demands under 8.5 s in the simulator.
On real processes, among four, a wiped validator voted after 8.5, 8.7 and 8.6 s. With `6b8a55a2`, beside it, that took 10.2, 10.3 and 10.2 s.

**Why not 7 s.** `a_liars_claim_stops_no_batch_that_took_seven_seconds_to_arrive` demands that a voter still signs under the old lineup 7 s after a claim. A liar's claim looks like any other. No report can count before that voter has stopped, or it would miss a vote that a forgotten one completes. So a recovery takes over 7 s.
Operators who want less choose a smaller `delay_ms` or `skew_ms` in the genesis, and slower batches can then be refused ([Z72](Z72-a-liar-fences-out-a-slow-link.md)).

**Not built:** to end a grace once every connected gateway has named the new life. Its questions overtake its batches, so a liar could then void those that wait in a queue.
