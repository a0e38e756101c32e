# Z7003: An anchored validator that is restored from a backup never votes under load, if checkpoints come every 10 s or less

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** An anchored validator is restored from a backup, with `lantern recover`, as the guide says. It installs a checkpoint, and loads again. It then says "the anchor is empty or has gone back", which is false, and is away for 9 s. By then there is a newer checkpoint, so it installs that, and so on.
With turns of 8 s it made 9 installs in 90 s, and did not vote. It voted 30 s after payments stopped. A storm among seven, with turns of 10 s, met this by chance.
With the default turn of 30 s and a tiny ledger, it cost one extra round: 30 s, where the guide gives 20. A large ledger's download and load would lengthen each round. That was not measured.

**Controls.** On an empty disk it votes in 21 s (`control`). With no anchor, the backup votes in 11 s (`unanchored`).

**Cause, as read.** `load` in `node/src/restore.rs` notes a copy at every load, until the validator has joined. `on_row` in `validator-rules/src/anchoring.rs` then makes the standing `Doubted`, though this process holds the row. So it watches its own row for 3 s, claims it, clears `is_reload`, and sits out the quarantine.

**The fix.** `on_row` doubts a copy only at a process's first load, which claims the row for it. The simulator had told of a copy only at a start, and the node at every load, so no simulated run could meet this. They now agree.

**The cost.** None was found.

**The test** is `a_restored_store_sits_out_one_quarantine_however_often_it_loads`, in `sim/tests/traps/graces.rs`. Before the fix it took 27,452 ms.
