# Z4900: Any short reply gave back what a relayed fetch had paid

> 2027-01-10, `6526925c`. Rank 3. **Fixed.**

**Found by** a model, in a second reading of [the ration on relayed fetches](../decisions/relaying-apart.md). No attacker was run.

**Cause.** A fetch pays for a full answer before it leaves. The gateway took any reply with that fetch's id for its answer, and an asker chooses its ids. So a liar could ask the same validator for its status under that id, have the price back at once, and draw 2 MB for nothing.
Votes would still have had their own connection.

**Fix.** Only entries or a blob give anything back.

**What it costs.** A fetch that is rejected forfeits a quarter of a second of the ration. So does a question about spells or tenures, which version 1 sends as a request for a blob. A validator of that version that is cut off from its peers can thus ask four of those a second through each gateway. That was not timed.

**Test.** `only_entries_or_a_blob_give_back_what_a_fetch_paid`, in [`relaying.rs`](../../crates/gateway-rules/tests/gateway/relaying.rs).
