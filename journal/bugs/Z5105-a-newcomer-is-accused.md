# Z5105: A newcomer is shown as having signed twice if its predecessor did, and its own lie goes unrecorded

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** A gateway catches seat 3 signing twice. Operators give that seat a new key. `lantern status` still says "Validator 3 SIGNED TWICE", and nothing says that this was the old key. When the new key does sign twice, the gateway keeps no proof. It showed in 3 of 3 runs. With no first lie, the new key's proof is kept.

**Cause, as read.** `caught` in `crates/gateway-rules/src/evidence.rs` is a set of seats. So are the files in `crates/gateway/src/evidence.rs`. `prose` in `crates/cli/src/status.rs` ignores the proof's committee.

**What might mend it.** Keep one proof for each key, and say if that key is retired.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5105_a_newcomer_is_accused.py), which is expected to show it.
