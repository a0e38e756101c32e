# Z5007: One dead indexer holds up a restored keyring for over 30 s

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** The first of two indexers is dead or paused. A restored keyring streams its earlier deposits after 32 s, against 2 s.

**Cause, as read.** `mend_from` in `crates/client/src/keyring/follow.rs` asks the indexers one after another, and gives each the whole timeout.

**What might mend it.** Ask them side by side, or skip one that `News` shows to be failing.

No fix has been tried. **The test** is [its script](../../check/open-bugs/validators/z5007_a_dead_indexer_holds_up_a_restored_keyring.py), which is expected to show it.
