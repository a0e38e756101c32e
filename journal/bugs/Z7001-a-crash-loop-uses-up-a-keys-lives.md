# Z7001: After about 2,900 kills in one recovery, a key has no lives left, and nothing says so

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** A validator with a lost disk is killed each time that it has claimed a life. After 2,896 kills it claims no more. A minute later it still says "First it catches up, and gives any other process… the time to vote", and its log has no warning.
On an empty disk it did then vote, probably because its peers had not heard its last claims. Little room can be left for another loss (as read). The run takes 31 minutes, so it was **not repeated**.

**Control.** After 50 kills it votes.

**Cause, as read.** `judge_life` in `safety/src/lives/own.rs` makes every lost start jump, by 2^44 to 2^45 of 2^56. `claim_life` returns silently when no life fits.

**The fix.** A process waits before it claims, by the cube of its store's claims since its last admission: a second after 100, and a minute after 400. So a crash loop soon dies before it has claimed. To use up a key by killing at each claim now takes five months.
`/ready` tells of that wait, and of a key that has no life left, which a loop that also empties the disk can still bring about. The way out is a new key.

**Rejected:** shorter jumps, which make [ties](KN2-two-standbys-and-a-trust.md) likelier. And a step after a restart: the log may be a backup of a store that was since admitted.

**The cost.** When such a loop ends, the recovery begins about one of its periods late.

**The tests** are `waits::a_crash_loop_stops_using_up_lives`, and `a_key_that_is_short_of_lives_says_so` in `node/src/life.rs`.
