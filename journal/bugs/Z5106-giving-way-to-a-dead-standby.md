# Z5106: A validator gives way to a standby that is dead, until it is restarted

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** A validator is paused, and its standby takes the seat. Ten seconds later the standby dies. After 30 s more, the first process wakes. It says "another process runs with this key, so this one will never vote", though none runs. Beside one dark validator, payments then stop. A restart mends it. It showed in 3 of 3 runs.

The guide admits that it gives way "if the later one votes", but says that it first waits 16 s. It gave way in 20 ms. If peers could never dial the standby, the first does vote again by itself.

**Cause, as read.** `meet_position` in `crates/safety/src/lives/own.rs` takes any signed position of a later life for a running successor, however old. `joining.rs` in `crates/validator-rules/src/lives` then ends for good.

**What might mend it.** Give way only while peers still hear the successor. Otherwise recover, as a start does. That path must then drop an approved roster, as a start does.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5106_gives_way_to_a_dead_standby.py), which is expected to show it.
