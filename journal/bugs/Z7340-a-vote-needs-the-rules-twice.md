# Z7340: A vote needs the rules' thread a second time, after its sync

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that measured the limits of 0.3.0, as part of Z5501. With a tenth of a core for the rules, the stage `sync` rose from under 4 ms to 19.

**Cause.** Only the rules could open a held vote. So the log's thread woke them, and they woke a socket's thread. They also made the signature.

**Fix.** The log's thread signs and sends a listed gateway's vote, as soon as the sync has ended. [The decision](../decisions/votes-leave-from-the-log.md) has the argument and the figures.
An anchored validator's votes, and those for collectors and strangers, leave as before.

**Cost.** The rules hear of a sync with the next batch, if one is expected. So other held replies leave up to 10 ms later, and about 1 ms at full size.

**Tests:** `a_gateways_vote_leaves_after_its_sync_and_needs_the_rules_no_more`, in `node/src/drive/tests.rs`. The simulator's honest validators send votes in this way.
