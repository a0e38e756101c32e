# KN18: A folder with only the genesis reaches no validator once all keys have changed, and a newcomer inherits `shun`

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

A restarted gateway also forgets retired short keys, which is [Z5104](Z5104-nobody-gives-a-retired-short-key.md). Fetching rosters from gateways, and shunning by key, would mend the rest.

**The fix** is [one holder of the chain](../decisions/one-holder-of-the-rosters.md). A roster proves itself, so a dialer that meets an unknown key asks that very server for the rosters. If every validator has moved too, `lantern roster fetch` asks the gateways.
A validator notes in its store which key a seat had when it was first listed in `shun`, and frees the seat once that is replaced.

**What it cost.** A dial that meets a wrong key takes a second handshake. To shun a newcomer too, take its seat out, reload, and put it back. A validator that loses its store shuns the keys that are then in office.

**The tests** are the first and the last in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
