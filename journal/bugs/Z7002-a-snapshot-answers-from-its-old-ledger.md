# Z7002: A resumed snapshot of memory gives old balances, unsigned, until it has reached its peers

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** A validator shows a shop's balance as 1,900,000.00. It goes back to a snapshot, and cannot yet reach its peers. It has noticed the pause, and says `joining`. Yet `/accounts` and the wire's `AccountInfo` give 1,000,000.00, for all the 20 s that were watched.
With an anchor that it cannot reach (`anchors`), the wire is silent, but `/accounts` does the same, and `/ready` says `voting` for 5 s.

**Control.** Rebooted on the same old disk, it refuses both.

**Cause, as read.** `check_ledger_is_current` in `node/src/admin.rs` lets `Joining` pass. `admit` in `validator-rules/src/requests.rs` goes by `phase()`, which is still `Voting`. `watch_for_pause` does nothing if there is an anchor.

**What might mend it.** Refuse both while `is_calling_roll()`, or while the anchor has confirmed no round since a long gap.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z7002_a_resumed_snapshot_answers_from_its_old_ledger.py), which is expected to show it.
