# Z5104: A new till cannot verify a short receipt that a retired key signed

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** A short receipt is made, and then one of its signers gets a new key. A new till runs `lantern roster fetch` and `lantern short-keys`. `lantern verify` still refuses the receipt: "it was altered, or else the saved list lacks a key of validator 3". A till that saved its keys before the change accepts it. Also, a restarted gateway that reaches no validator answers `/v1/short-keys` with 200 and an empty list. `/v1/rosters` rightly says 503 then. Both showed in 3 of 3 runs.

**Cause, as read.** Only a key's own process serves its short key. `keys` in `crates/gateway/src/engine/shortener.rs` lists what it has heard, however little. A gateway stores none.

**What might mend it.** Have validators log their peers' signed short keys, and serve those of every committee. Answer 503 with fewer than a quorum's keys.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5104_a_gateway_forgets_short_keys.py), which is expected to show it.
