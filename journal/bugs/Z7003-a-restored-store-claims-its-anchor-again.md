# Z7003: An anchored validator that is restored from a backup never votes under load, if checkpoints come every 10 s or less

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

**How it shows.** An anchored validator is restored from a backup, with `lantern recover`, as the guide says. It installs a checkpoint, and loads again. It then says "the anchor is empty or has gone back", which is false, and is away for 9 s. By then there is a newer checkpoint, so it installs that, and so on.
With turns of 8 s it made 9 installs in 90 s, and did not vote. It voted 30 s after payments stopped. A storm among seven, with turns of 10 s, met this by chance.
With the default turn of 30 s and a tiny ledger, it cost one extra round: 30 s, where the guide gives 20. A large ledger's download and load would lengthen each round. That was not measured.

**Controls.** On an empty disk it votes in 21 s (`control`). With no anchor, the backup votes in 11 s (`unanchored`).

**Cause, as read.** `load` in `node/src/restore.rs` notes a copy at every load, until the validator has joined. `on_row` in `validator-rules/src/anchoring.rs` then makes the standing `Doubted`, though this process holds the row. So it watches its own row for 3 s, claims it, clears `is_reload`, and sits out the quarantine.

**What might mend it.** Skip that doubt when `is_reload` is set and the row has this log's head. The first load has claimed the row already.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z7003_a_restored_store_claims_its_anchor_for_ever.py), which is expected to show it.
