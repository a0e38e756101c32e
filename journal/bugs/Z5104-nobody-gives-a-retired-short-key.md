# Z5104: A new till cannot verify a short receipt that a retired key signed

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** A short receipt is made, and then one of its signers gets a new key. A new till runs `lantern roster fetch` and `lantern short-keys`. `lantern verify` still refuses the receipt: "it was altered, or else the saved list lacks a key of validator 3". A till that saved its keys before the change accepts it. Also, a restarted gateway that reaches no validator answers `/v1/short-keys` with 200 and an empty list. `/v1/rosters` rightly says 503 then. Both showed in 3 of 3 runs.

**Cause, as read.** Only a key's own process serves its short key. `keys` in `crates/gateway/src/engine/shortener.rs` lists what it has heard, however little. A gateway stores none.

**The fix.** A gateway saves each short key before it makes a receipt with it, in the same places as [the rosters](../decisions/one-holder-of-the-rosters.md). So whichever made a short receipt can give its keys for good. It also serves those in the published `short-keys.json`. With fewer than a quorum's it answers 503.

To have validators keep their peers' keys would take a new message, and a newcomer has none of them either.

**What is left.** If that gateway loses its state, and nobody else has saved the key, only the long receipt still verifies.

**The test** is the first in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
