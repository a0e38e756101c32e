# Z5105: A newcomer is shown as having signed twice if its predecessor did, and its own lie goes unrecorded

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** A gateway catches seat 3 signing twice. Operators give that seat a new key. `lantern status` still says "Validator 3 SIGNED TWICE", and nothing says that this was the old key. When the new key does sign twice, the gateway keeps no proof. It showed in 3 of 3 runs. With no first lie, the new key's proof is kept.

**Cause, as read.** `caught` in `crates/gateway-rules/src/evidence.rs` is a set of seats. So are the files in `crates/gateway/src/evidence.rs`. `prose` in `crates/cli/src/status.rs` ignores the proof's committee.

**The fix.** One proof is kept for each key, in the rules, the engine and the folder. `lantern status` and the status page do not name the present holder for an earlier key, and `double_voters` counts only keys in office.
Its twin was a proof of a committee that a restarted gateway did not know yet, which was set aside as damaged. It now waits for the rosters. And `lantern status` called such a proof false if the gateway had not given them yet, which made the test fail once in nine runs.

**What it cost.** Nothing.

**The test** is the last in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
