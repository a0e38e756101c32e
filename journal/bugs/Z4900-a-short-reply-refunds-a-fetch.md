# Z4900: Any short reply gives back what a relayed fetch has paid

> 2027-01-10, `6526925c`. Rank 3. **Fixed.**

**Found by** a model, in a second reading of [the ration on relayed fetches](../decisions/relaying-apart.md). No attacker was run.

**Cause.** A fetch pays for a full answer before it leaves. The gateway takes any reply with that fetch's id for its answer, and an asker chooses its ids. So a liar can ask the same validator for its status under that id, have the price back at once, and draw 2 MB for nothing.
Votes still have their own connection.

**A fix that lost.** In `ac682283`, only entries or a blob gave anything back. But version 1 asks about spells and tenures by requests for blobs, so a validator that was cut off could ask only four of those a second through each gateway.
The simulator's seed 29 then broke P5, and we took the fix out.

**The fix** is that one again, now that version 1 is gone: only entries or a blob give the price back. A second request under an id that is still unanswered is dropped, since only one of the two answers would be charged.
To refund on any reply and charge the long one later was not taken. A status comes back sooner than a read from disk, so a liar could start many fetches before the first was charged.

**What it cost.** A fetch that is refused, as busy or not kept, uses up its turn.

**Test.** `only_entries_or_a_blob_give_back_what_a_fetch_paid`, in [`relaying.rs`](../../crates/gateway-rules/tests/gateway/relaying.rs), was expected to fail, and passes unchanged.
