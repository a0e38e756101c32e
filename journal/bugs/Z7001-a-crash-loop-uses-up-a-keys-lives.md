# Z7001: After about 2,900 kills in one recovery, a key has no lives left, and nothing says so

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** A validator with a lost disk is killed each time that it has claimed a life. After 2,896 kills it claims no more. A minute later it still says "First it catches up, and gives any other process… the time to vote", and its log has no warning.
On an empty disk it did then vote, probably because its peers had not heard its last claims. Little room can be left for another loss (as read). The run takes 31 minutes, so it was **not repeated**.

**Control.** After 50 kills it votes.

**Cause, as read.** `judge_life` in `safety/src/lives/own.rs` makes every lost start jump, by 2^44 to 2^45 of 2^56. `claim_life` returns silently when no life fits.

**What might mend it.** Shorten jumps as the room runs out, or widen lives. At least say in `/ready` that the key must be replaced, and warn well before.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z7001_a_crash_loop_uses_up_a_keys_lives.py), which is expected to show it.
