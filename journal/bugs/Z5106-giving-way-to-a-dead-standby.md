# Z5106: A validator gives way to a standby that is dead, until it is restarted

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#floors-and-successions),** which is a model, accepted the fix as safe. On an idle network, liars and one peer with an old address can unseat a live standby.

**Found by** a model, as a tester.

**How it shows.** A validator is paused, and its standby takes the seat. Ten seconds later the standby dies. After 30 s more, the first process wakes. It says "another process runs with this key, so this one will never vote", though none runs. Beside one dark validator, payments then stop. A restart mends it. It showed in 3 of 3 runs.

The guide admits that it gives way "if the later one votes", but says that it first waits 16 s. It gave way in 20 ms. If peers could never dial the standby, the first does vote again by itself.

**Cause, as read.** `meet_position` in `crates/safety/src/lives/own.rs` takes any signed position of a later life for a running successor, however old. `joining.rs` in `crates/validator-rules/src/lives` then ends for good.

**The fix.** [`succession.rs`](../../crates/validator-rules/src/lives/joining/succession.rs) gives way only once over `f` peers have seen the successor's position move. If that stands still for two graces while over `f` peers call this process, it takes the seat back. It does so as an old disk, which also drops its approval of a roster.
While peers do not call, it waits, and `/ready` says that the address must lead to it.

**Rejected:** to take the seat whenever the position stands still. It does on an idle network too.

**The cost.** On an idle network, a process that wakes beside a live standby gives way only at the next payment. One that has seen its successor vote still gives way until it is restarted, on purpose: it would else take the seat whenever the other restarts.

**The tests** are `a_process_takes_its_seat_back_from_a_standby_that_is_dead` and the one after it, in `traps/successions.rs`.
